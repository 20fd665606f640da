package dev.payoutdb.testsupport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.sun.source.tree.AnnotationTree;
import com.sun.source.tree.CompilationUnitTree;
import com.sun.source.tree.MethodInvocationTree;
import com.sun.source.tree.MethodTree;
import com.sun.source.tree.Tree;
import com.sun.source.util.JavacTask;
import com.sun.source.util.TreeScanner;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import javax.tools.JavaCompiler;
import javax.tools.StandardJavaFileManager;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks that no test of a known issue can pass without reaching its bug. */
class ExpectedFailureGuardTest {
    private static final Set<String> GUARD_NAMES = Set.of("runSetUp", "computeSetUp");

    @Test
    void guardsTheSetUpOfEveryExpectedFailure() throws IOException {
        List<Path> files = new ArrayList<>();
        try (Stream<Path> modules = Files.list(Path.of(".."))) {
            for (Path root : modules.map(module -> module.resolve("src/test/java"))
                    .filter(Files::isDirectory)
                    .toList()) {
                try (Stream<Path> paths = Files.walk(root)) {
                    paths.filter(path -> path.toString().endsWith(".java")).forEach(files::add);
                }
            }
        }
        assertThat(files).anyMatch(file -> file.startsWith("../simulation"));
        assertThat(findUnguardedTests(files))
                .as("@ExpectedToFail tests without withExceptions = AssertionError.class, or without SetUp.runSetUp")
                .isEmpty();
    }

    @Test
    void findsEachUnguardedTest(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("Example.java"), """
                class Example {
                    @ExpectedToFail(withExceptions = AssertionError.class) void guarded() { runSetUp(this::start); }
                    @ExpectedToFail(withExceptions = AssertionError.class) void guardedInHelper() { prepare(); }
                    @ExpectedToFail(withExceptions = AssertionError.class) void unguarded() { start(); /* runSetUp() */ }
                    @ExpectedToFail("It expects any exception, also that of the guard") void expectsAll() { prepare(); }
                    void prepare() { SetUp.computeSetUp(() -> 1); }
                    void start() { start(); }
                }
                """);
        assertThat(findUnguardedTests(List.of(file))).containsExactly(file + ": unguarded", file + ": expectsAll");
    }

    @Test
    void changesTheTypeOfAFailedAssertion() {
        assertThatIllegalStateException()
                .isThrownBy(() -> SetUp.runSetUp(() -> assertThat(List.of(1)).isEmpty()))
                .withCauseInstanceOf(AssertionError.class);
    }

    private static List<String> findUnguardedTests(List<Path> files) throws IOException {
        JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
        List<String> unguardedTests = new ArrayList<>();
        try (StandardJavaFileManager fileManager =
                compiler.getStandardFileManager(null, null, StandardCharsets.UTF_8)) {
            JavacTask task = (JavacTask) compiler.getTask(
                    null, fileManager, null, null, null, fileManager.getJavaFileObjectsFromPaths(files));
            for (CompilationUnitTree unit : task.parse()) {
                List<MethodTree> methods = findNodes(unit, MethodTree.class);
                for (MethodTree method : methods) {
                    if (method.getModifiers().getAnnotations().stream()
                            .filter(annotation -> getSimpleName(annotation.getAnnotationType())
                                    .equals("ExpectedToFail"))
                            .anyMatch(annotation -> !expectsOnlyAssertionErrors(annotation)
                                    || !callsGuard(method, methods, new HashSet<>()))) {
                        unguardedTests.add(unit.getSourceFile().getName() + ": " + method.getName());
                    }
                }
            }
        }
        return unguardedTests;
    }

    private static boolean expectsOnlyAssertionErrors(AnnotationTree annotation) {
        return annotation.getArguments().stream()
                .anyMatch(argument -> argument.toString().equals("withExceptions = AssertionError.class"));
    }

    /** Follows calls to the other {@code methods} of the same file. */
    private static boolean callsGuard(MethodTree method, List<MethodTree> methods, Set<String> visitedNames) {
        return findNodes(method, MethodInvocationTree.class).stream()
                .map(call -> getSimpleName(call.getMethodSelect()))
                .anyMatch(name -> GUARD_NAMES.contains(name)
                        || (visitedNames.add(name)
                                && methods.stream()
                                        .filter(callee -> callee.getName().contentEquals(name))
                                        .anyMatch(callee -> callsGuard(callee, methods, visitedNames))));
    }

    private static String getSimpleName(Tree name) {
        String text = name.toString();
        return text.substring(text.lastIndexOf('.') + 1);
    }

    private static <T extends Tree> List<T> findNodes(Tree root, Class<T> type) {
        List<T> nodes = new ArrayList<>();
        new TreeScanner<Void, Void>() {
            @Override
            public Void scan(Tree tree, Void unused) {
                if (type.isInstance(tree)) {
                    nodes.add(type.cast(tree));
                }
                return super.scan(tree, null);
            }
        }.scan(root, null);
        return nodes;
    }
}
