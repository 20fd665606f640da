# The phases of bin/test, which sets root_directory and maven_arguments. Each returns nonzero if it fails.
# shellcheck shell=bash disable=SC2154

output_directory=$root_directory/build/test
class_archive=$output_directory/classes.jsa
processor_count=$(nproc)

readonly PROCESSORS_PER_CLUSTER=5
readonly GIB_PER_CLUSTER=6
# These cluster tests take longest, so they start first.
readonly FIRST_CLUSTER_TESTS='RollingUpgradeIT|DocumentationIT|ClusterCommandsIT|IncidentIT|BackupIT|HttpApiIT|HealthIT|ChaosIT|StoreFaultIT|FailoverIT|ReplacementIT'
# These have the smallest timing margins, so they run when no other cluster is left to start.
readonly LAST_CLUSTER_TESTS='FalseFailoverIT'
readonly PARALLEL_EXECUTION=(
  --config junit.jupiter.execution.parallel.enabled=true
  --config junit.jupiter.execution.parallel.mode.default=concurrent
  --config junit.jupiter.execution.parallel.config.executor-service=worker_thread_pool
  --config junit.jupiter.execution.parallel.config.strategy=fixed
)

# Runs Maven with its output in the log named $1, and prints the errors if it fails.
run_logged_maven() {
  local log_file=$output_directory/$1.log
  run_maven "${@:2}" &>"$log_file" && return
  grep -E '^(\[(ERROR|WARNING)\]|error:|  )' "$log_file" | head -n 100
  echo "Maven failed. See $log_file"
  return 1
}

# Prints the concrete test classes of the module $1 whose names end with $2.
list_test_classes() {
  local file class
  find "$1/src/test/java" -name "*$2.java" | LC_ALL=C sort | while IFS= read -r file; do
    class=${file#"$1/src/test/java/"}
    class=${class%.java}
    grep -qE '^(public )?(abstract class|@?interface) ' "$file" || echo "${class//\//.}"
  done
}

get_test_class_path() {
  echo "$root_directory/$1/target/test-classes:$root_directory/$1/target/classes:$(<"$1/target/test-class-path")"
}

# run_junit NAME MODULE CLASS_PATH [JVM_OPTION...] -- LAUNCHER_ARGUMENT...
# Runs JUnit in the directory of MODULE, as Maven does. NAME names the directory of the log and the report.
run_junit() {
  local job_directory=$output_directory/$1 module=$2 class_path=$3 jvm_options=() status=0
  shift 3
  while [[ $1 != -- ]]; do
    jvm_options+=("$1")
    shift
  done
  mkdir -p "$job_directory"
  class_path+=:$(<test-support/target/test-class-path)
  (cd "$module" && exec "$JAVA_HOME/bin/java" -ea --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
    "${jvm_options[@]}" -cp "$class_path" org.junit.platform.console.ConsoleLauncher execute --disable-banner \
    --disable-ansi-colors --details=testfeed --fail-if-no-tests --reports-dir "$job_directory" "${@:2}") \
    </dev/null &>"$job_directory/output.log" || status=$?
  if ((status != 0)); then
    # The summary shows the failures that are in a report.
    grep -qsE '<(failure|error)[ >]' "$job_directory"/TEST-*.xml || tail -n 40 "$job_directory/output.log"
    echo "JUnit exited with $status. See $job_directory/output.log"
    return 1
  fi
}

# Fails unless each test class of the modules $3... whose name ends with $2 is in a report of the phase $1.
check_reported_classes() {
  local module class reported status=0
  reported=$(grep -rhoE --include 'TEST-*.xml' ' classname="[^"$]+' "$output_directory/$1" | cut -d '"' -f 2 | sort -u)
  for module in "${@:3}"; do
    for class in $(list_test_classes "$module" "$2"); do
      grep -qxF "$class" <<<"$reported" || { echo "$class did not run." && status=1; }
    done
  done
  return $status
}

run_build_phase() {
  run_logged_maven build --threads 4 -DskipTests -Dmdep.outputFile=target/test-class-path clean package \
    org.apache.maven.plugins:maven-dependency-plugin:3.11.0:build-classpath || return
  # A later bin/payoutdb must not start a build in the directories that the tests use.
  (lock_build && copy_runtime "$(get_runtime_directory)")
}

# The profile builds in target/lint. Without 'clean', Maven would skip the classes that are up to date.
run_lint_phase() {
  local arguments=(--threads 3 --fail-at-end --activate-profiles lint clean test-compile)
  run_logged_maven lint "${arguments[@]}" && return
  # A failed module hides the warnings of the modules that depend on it.
  run_logged_maven all-warnings -Dmaven.compiler.failOnWarning=false -Dspotless.check.skip "${arguments[@]}"
  echo "All warnings:"
  grep -E '^\[WARNING\] .*\.java' "$output_directory/all-warnings.log" | sort -u
  return 1
}

# Runs each *Test class outside the simulation in a JVM of its own. They use real threads, sockets and timeouts.
run_unit_phase() {
  local max_job_count=$((($(nproc) * 3 + 3) / 4)) job_count=0 modules module class
  # The modules with the slowest classes come first.
  mapfile -t modules < <(printf '%s\n' {testbed,cli,server}/src/test/java */src/test/java |
    awk -F / '$1 != "simulation" && !seen[$1]++ { print $1 }')
  for module in "${modules[@]}"; do
    for class in $(list_test_classes "$module" Test); do
      ((++job_count <= max_job_count)) || wait -n
      { run_junit "unit/$module/$class" "$module" "$(get_test_class_path "$module")" -Xmx4g -- --select-class "$class" ||
        touch "$output_directory/unit/failed"; } &
    done
  done
  wait
  check_reported_classes unit Test "${modules[@]}" && [[ ! -e $output_directory/unit/failed ]]
}

# One JVM runs all tests, so that the code is compiled once. It may start on a part of the processors and get the rest later.
run_simulation_phase() {
  local selectors
  mapfile -t selectors < <(list_test_classes simulation Test | sed 's/^/--select-class=/')
  run_junit simulation simulation "$(get_test_class_path simulation)" \
    -Xmx8g -XX:+UseParallelGC -XX:ActiveProcessorCount="$processor_count" -- "${PARALLEL_EXECUTION[@]}" \
    --config junit.jupiter.execution.parallel.config.fixed.parallelism="$processor_count" "${selectors[@]}" &&
    check_reported_classes simulation Test simulation
}

run_product_jvm() {
  "$JAVA_HOME/bin/java" @server/src/main/resources/jvm/common.options -cp "$root_directory/cli/target/lib/*" "$@"
}

stop_class_archive_cluster() {
  run_product_jvm dev.payoutdb.cli.PayoutdbCommand cluster down --dir "$output_directory/class-archive/cluster"
}

# Archives the classes that the processes of a cluster load, which saves a quarter of the CPU time of each later start.
run_class_archive_phase() {
  local directory=$output_directory/class-archive
  local list_options=(-XX:TieredStopAtLevel=1 "-XX:DumpLoadedClassList=$directory/%p.classes")
  mkdir -p "$directory"
  {
    run_product_jvm "${list_options[@]}" dev.payoutdb.cli.PayoutdbCommand cluster up --dir "$directory/cluster" --shards 1 \
      --setting failure_timeout_ms=5000 --jvm-options "*=${list_options[*]}"
    stop_class_archive_cluster
    # The IDs differ between the lists. Only the classes with a source, which no built-in loader defined, refer to them.
    sed -e '/^#/d' -e '/ source: /d' -e 's/ id: .*//' "$directory"/*.classes | awk '!seen[$0]++' >"$directory/class-list"
    run_product_jvm -Xshare:dump -XX:SharedClassListFile="$directory/class-list" -XX:SharedArchiveFile="$class_archive"
  } </dev/null &>"$directory/output.log" || { tail -n 40 "$directory/output.log" && false; }
}

# Runs the *IT classes of testbed and cli in one pool. The class path starts with that of the archive, as the JVM requires.
run_cluster_phase() {
  local classes selectors cluster_count=$((processor_count / PROCESSORS_PER_CLUSTER)) memory_gib
  memory_gib=$(awk '/^MemTotal/ { print int($2 / 1048576) }' /proc/meminfo)
  ((cluster_count <= memory_gib / GIB_PER_CLUSTER)) || cluster_count=$((memory_gib / GIB_PER_CLUSTER))
  ((cluster_count >= 1)) || cluster_count=1
  classes=$(list_test_classes cli IT; list_test_classes testbed IT)
  mapfile -t selectors < <(
    awk -v first="[.]($FIRST_CLUSTER_TESTS)$" -v last="[.]($LAST_CLUSTER_TESTS)$" \
      '{ print ($0 ~ first ? 0 : $0 ~ last ? 2 : 1), "--select-class=" $0 }' <<<"$classes" | sort -sn -k 1,1 | cut -d ' ' -f 2
  )
  run_junit cluster cli "$root_directory/cli/target/lib/*:$(get_test_class_path cli):$(get_test_class_path testbed)" \
    -Xmx8g -XX:+UseCompactObjectHeaders -XX:SharedArchiveFile="$class_archive" -- "${PARALLEL_EXECUTION[@]}" \
    --config junit.jupiter.execution.parallel.config.fixed.parallelism="$cluster_count" "${selectors[@]}" &&
    check_reported_classes cluster IT cli testbed
}

run_maven_phase() {
  local status=0 report_directory
  run_maven --fail-at-end verify "${maven_arguments[@]}" || status=1
  mkdir -p "$output_directory/maven"
  for report_directory in */target/{surefire,failsafe}-reports; do
    [[ ! -d $report_directory ]] || cp -R "$report_directory" "$output_directory/maven/${report_directory//\//-}"
  done
  return $status
}
