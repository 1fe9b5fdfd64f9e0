#!/usr/bin/env bash
# Converts a file of docs/ to a compressed manual page.
#
# Usage: packaging/build-manual-page.sh DOCUMENT NAME.SECTION.gz SUMMARY VERSION
set -euo pipefail

IFS=. read -r name section _ <<<"$(basename "$2")"
# The title becomes the description's heading, sections move up a level, and links become text.
# Diagrams become ASCII, which any locale can show. Hyphenation would split options and paths.
{
  printf '# NAME\n\n%s - %s\n\n' "$name" "$3"
  sed --regexp-extended '1s/.*/# DESCRIPTION/; s/^## (.*)/# \U\1/; s/^###/##/
    s/\[([^]]*)\]\(#[^)]*\)/\1/g; s/\[([a-z-]+\.md)\]\([^)]*\)/\1/g
    s/\[([^]]*)\]\(([^)#]+)[^)]*\)/\1 (\2)/g
    s/─/-/g; s/═/=/g; s/│/|/g; s/└|╚/+/g' "$1"
  printf '\n# SEE ALSO\n\nThe documents in /usr/share/doc/flockfork/docs.\n'
} | lowdown -s -Tman --parse-no-metadata --out-no-smarty -M "title=${name^^}" \
  -M "section=$section" -M "source=Flockfork $4" |
  sed '/^\.TH /a .nr HY 0\n.nh\n.ad l' | gzip --best --no-name >"$2"
