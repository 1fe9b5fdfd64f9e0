#!/usr/bin/env bash
# Unpacks the current kernel of a Debian metapackage into DIRECTORY, unless it is there already.
# Installs nothing, so the machine's boot configuration stays as it is.
#
# Usage: scripts/emulator/fetch-kernel.sh DIRECTORY [METAPACKAGE]
set -euo pipefail

kernel_directory=$(realpath --canonicalize-missing "$1")
mkdir -p "$(dirname "$kernel_directory")"
exec {lock_fd}>"$kernel_directory.lock"
flock "$lock_fd"
[[ ! -d $kernel_directory ]] || exit 0

download_directory=$(mktemp --directory "$kernel_directory.XXXXXX")
trap 'rm -rf "$download_directory"' EXIT
cd "$download_directory"

# The machine's package lists can name a kernel that the archive has replaced, and only root can
# update them.
mkdir -p lists/partial
apt_options=(-o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD"
  -o "APT::Sandbox::User=$(id --user --name)")
apt-get "${apt_options[@]}" -qq --error-on=any update
kernel_package=$(apt-cache "${apt_options[@]}" depends "${2-linux-image-amd64}" |
  awk '$1 == "Depends:" { print $2 }')
echo "Unpacking $kernel_package into $kernel_directory" >&2
apt-get "${apt_options[@]}" -qq download "$kernel_package" busybox-static
for package_path in ./*.deb; do dpkg-deb --extract "$package_path" root; done
/sbin/depmod --basedir root "$(basename root/lib/modules/*)"
mv root "$kernel_directory"
