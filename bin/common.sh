# Functions for the scripts in this directory, which set root_directory first.
# shellcheck shell=bash disable=SC2154

readonly MINIMUM_JAVA_VERSION=25

fail() {
  echo "error: $*" >&2
  exit 1
}

is_supported_jdk() {
  local version
  [[ -x $1/bin/java && -f $1/release ]] || return 1
  # A checkout is compiled, so a JRE is not enough.
  [[ -x $1/bin/javac || ! -f $root_directory/pom.xml ]] || return 1
  version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release")
  ((${version:-0} >= MINIMUM_JAVA_VERSION))
}

# Exports JAVA_HOME: its present value, the JDK on PATH, or one in a usual installation directory.
select_jdk() {
  local candidate java_on_path
  java_on_path=$(readlink -f "$(command -v java)" 2>/dev/null) || true
  for candidate in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    if [[ -n $candidate ]] && is_supported_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  fail "payoutdb needs JDK $MINIMUM_JAVA_VERSION or later, and none was found. Install one from https://adoptium.net" \
    "or with 'sdk install java $MINIMUM_JAVA_VERSION-tem', and set JAVA_HOME to its directory."
}

run_maven() {
  command -v mvn >/dev/null ||
    fail "Building payoutdb needs Maven 3.8 or later on PATH. Install it with 'apt install maven' or 'brew install maven'."
  (cd "$root_directory" && mvn --batch-mode --no-transfer-progress "$@")
}

compute_source_checksum() {
  (cd "$root_directory" && find pom.xml ./*/pom.xml ./*/src/main -type f -print0 | LC_ALL=C sort -z | xargs -0 cksum) |
    cksum | cut -d ' ' -f 1
}

# Takes the build lock on file descriptor 9, until the calling shell exits.
lock_build() {
  mkdir -p "$root_directory/build/runtime"
  exec 9>"$root_directory/build/lock"
  if command -v flock >/dev/null; then
    flock 9
  else
    perl -e 'open(my $lock, ">&=", 9) or die $!; flock($lock, 2) or die $!'
  fi
}

# Deletes the runtimes that are over an hour old and that no process names in its arguments.
delete_unused_runtimes() {
  local process_arguments runtime
  process_arguments=$(ps -A -ww -o args= 2>/dev/null) || return 0
  find "$root_directory/build/runtime" -mindepth 1 -maxdepth 1 -mmin +60 | while IFS= read -r runtime; do
    [[ $process_arguments == *"$runtime"* ]] || rm -rf "$runtime"
  done
}

get_runtime_directory() {
  echo "$root_directory/build/runtime/$(compute_source_checksum)"
}

# Copies the packaged jars to the runtime directory $1, unless it exists. The caller holds the build lock.
copy_runtime() {
  [[ ! -d $1 ]] || return 0
  delete_unused_runtimes
  rm -rf "$1.tmp"
  cp -R "$root_directory/cli/target/lib" "$1.tmp" &&
    cp -R "$root_directory/server/src/main/resources/jvm" "$1.tmp/jvm" &&
    mkdir "$1.tmp/testbed" && mv "$1.tmp"/payoutdb-testbed-*.jar "$1.tmp/testbed" &&
    mv "$1.tmp" "$1"
}

# Prints the directory of the jars that match the sources, and builds it first if it does not exist. It is an immutable
# copy of cli/target/lib, so that neither a later build nor 'mvn clean' changes the jars of a running process.
build_runtime() (
  runtime=$(get_runtime_directory)
  [[ -d $runtime ]] || lock_build || exit 1
  if [[ ! -d $runtime ]]; then
    echo "Building payoutdb. The first build downloads its dependencies." >&2
    rm -rf "$root_directory/cli/target/lib"
    run_maven --quiet --projects cli --also-make -Dmaven.test.skip=true package >&2 9>&- || fail "The build failed."
    copy_runtime "$runtime" || exit 1
  fi
  echo "$runtime"
)

# Runs a JVM of the jars in $1 with the remaining arguments, for at most 60 s.
run_archive_jvm() {
  timeout -s KILL 60 "$JAVA_HOME/bin/java" "@$1/jvm/common.options" -Xmx256m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 \
    -XX:ErrorFile=/dev/null -cp "$1/*" "${@:2}" 9>&-
}

# The JVM refuses an archive that is damaged, or that is of other jars or another JDK.
is_class_archive_valid() {
  run_archive_jvm "$1" -Xshare:on -XX:+VerifySharedSpaces -XX:SharedArchiveFile="$2" -version &>/dev/null
}

dump_class_archive() {
  run_archive_jvm "$1" dev.payoutdb.server.process.ClassListMain "$2.list" &&
    run_archive_jvm "$1" -Xshare:dump -XX:+AOTClassLinking -XX:SharedClassListFile="$2.list" -XX:SharedArchiveFile="$2.tmp" &&
    is_class_archive_valid "$1" "$2.tmp" &&
    mv -f "$2.tmp" "$2"
}

# Prints the path of a valid class archive for the jars in $1, and dumps it first if there is none. It shortens a
# failover by linking a node's code in advance. See journal/class-archive.md.
prepare_class_archive() (
  umask 077
  directory=${XDG_CACHE_HOME:-${HOME:-/nonexistent}/.cache}/payoutdb
  archive=$directory/classes-$(echo "$1 $JAVA_HOME" | cksum | cut -d ' ' -f 1).jsa
  if ! is_class_archive_valid "$1" "$archive"; then
    mkdir -p "$directory" && exec 9>"$archive.lock" && flock -w 60 9 || exit 1
    if ! is_class_archive_valid "$1" "$archive"; then
      # Each build and installation has an archive of its own, so only the newest few are kept.
      find "$directory" -maxdepth 1 -name 'classes-*.jsa' -printf '%T@ %p\0' | sort -zrn | tail -zn +8 |
        while IFS=' ' read -rd '' _ old_archive; do rm -f "$old_archive"{,.list,.lock,.log}; done
      dump_class_archive "$1" "$archive" &>"$archive.log" || { rm -f "$archive.tmp"; echo "The dump's output is in $archive.log" >&2; exit 1; }
    fi
  fi
  echo "$archive"
)
