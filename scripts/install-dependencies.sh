#!/usr/bin/env bash
# Installs the Debian 12 packages that are missing, and for the tests some of conda-forge's.
#
# Usage: scripts/install-dependencies.sh [--no-test-tools]
#
# --no-test-tools leaves out what only the linters, tests and benchmarks need.
set -euo pipefail

build_packages=(
  ccache cmake dpkg-dev file g++ lld lowdown make ninja-build patchelf pkg-config python3
  libabsl-dev libarchive-dev libcli11-dev libfuse3-dev libgmock-dev libgrpc++-dev libgtest-dev
  libhts3 libipsec-mb-dev libisal-dev liblz4-dev libminimap2-dev libprotobuf-dev
  libspdlog-dev libssl-dev libtomlplusplus-dev libzstd-dev nlohmann-json3-dev prometheus-cpp-dev
  libcpp-httplib-dev libcurl4-openssl-dev libtinyxml2-dev
  protobuf-compiler protobuf-compiler-grpc zlib1g-dev
)
runtime_packages=(etcd-client etcd-server iproute2 minimap2 nftables samtools util-linux)
test_packages=(
  clang clang-format clang-tidy-22 flake8 libclang-rt-14-dev libclang-rt-22-dev mypy shellcheck
  python3-mappy python3-matplotlib python3-numpy python3-pytest python3-pytest-xdist python3-venv
  libopenblas0-pthread python3-ipykernel python3-jupyter-client python3-sklearn
  bowtie2 bwa hisat2 kraken2 ragout-examples rna-star tabix udpcast uftp
  busybox-static ncbi-blast+ pbzip2 python3-h5py python3-pysam python3-zstandard vsearch
  bcftools fastp picard-tools python3-apsw samblaster seqtk
  glusterfs-client glusterfs-server python3-boto3 python3-fusepy btrfs-progs
  default-jre-headless libjemalloc2 munge python3-blosc python3-numexpr slurm-wlm snakemake
  acl bubblewrap ca-certificates e2fsprogs kmod procps prometheus qemu-system-x86 strace systemd
  cutadapt libbsd-dev libgcrypt20-dev libsodium-dev python3-xopen seqkit
  curl git isal jq lz4 man-db zstd
)

case "${1-}" in
  "") packages=("${build_packages[@]}" "${runtime_packages[@]}" "${test_packages[@]}") ;;
  --no-test-tools) packages=("${build_packages[@]}" "${runtime_packages[@]}") ;;
  *)
    echo "usage: $0 [--no-test-tools]" >&2
    exit 2
    ;;
esac

if ! command -v apt-get >/dev/null; then
  echo "$0: apt-get is missing; install the equivalents of: ${packages[*]}" >&2
  exit 1
fi

is_installed() {
  [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$1" 2>/dev/null) == installed ]]
}

run_as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

# Installs the conda-forge packages NAME=VERSION[=BUILD] of the other arguments, which Debian 12 lacks,
# in /usr/local/lib/flockfork-$1.
install_conda_packages() {
  local prefix=/usr/local/lib/flockfork-$1 is_complete=true package micromamba_path
  for package in "${@:2}"; do
    compgen -G "$prefix/conda-meta/${package//=/-}*.json" >/dev/null || is_complete=false
  done
  if $is_complete; then return; fi
  if ! micromamba_path=$(command -v micromamba); then
    echo "$0: the tests need ${*:2} from conda-forge; put micromamba in PATH" >&2
    exit 1
  fi
  # --quiet would also suppress the errors.
  run_as_root "$micromamba_path" create --yes --prefix "$prefix" \
    --override-channels --channel conda-forge "${@:2}" >/dev/null
}

install_debian_packages() {
  missing_packages=()
  for package in "${packages[@]}"; do
    is_installed "$package" || missing_packages+=("$package")
  done
  new_server_packages=()
  for package in etcd-server munge prometheus slurmctld slurmd; do
    is_installed "$package" || new_server_packages+=("$package")
  done
  # libhts-dev and prometheus-cpp-dev need conflicting development packages of libcurl. The headers
  # of htslib use neither, so they are unpacked into this directory, where CMake finds them.
  htslib_directory=/usr/local/include/flockfork-htslib
  if ((${#missing_packages[@]} == 0)) && [[ -d $htslib_directory/htslib ]]; then return; fi

  echo "Installing the headers of htslib and these packages: ${missing_packages[*]:-none}"
  run_as_root apt-get update -qq
  run_as_root env DEBIAN_FRONTEND=noninteractive \
    apt-get install -y -qq --no-install-recommends "${missing_packages[@]}"

  download_directory=$(mktemp --directory)
  trap 'rm -rf "$download_directory"' EXIT
  cd "$download_directory"
  apt-get -o "APT::Sandbox::User=$(id --user --name)" -qq download libhts-dev
  dpkg-deb --extract libhts-dev_*.deb .
  run_as_root install -D --mode=644 --target-directory="$htslib_directory/htslib" \
    usr/include/htslib/*

  # These packages enable servers of their own, etcd's without authentication. Flockfork uses none.
  for package in "${new_server_packages[@]}"; do
    is_installed "$package" || continue
    unit=${package%-server}.service
    if command -v systemctl >/dev/null; then run_as_root systemctl disable "$unit"; fi
    if [[ -d /run/systemd/system ]]; then run_as_root systemctl stop "$unit"; fi
  done
}

install_debian_packages
if [[ ${1-} != --no-test-tools ]]; then
  install_conda_packages apptainer apptainer=1.4.5
  install_conda_packages minio minio-server=2025.01.20.14.49.07
  install_conda_packages python python=3.12 'libopenblas=0.3.34=openmp*' llvm-openmp=23.1.3 \
    polars=1.44.2 scikit-learn=1.9.1
fi
