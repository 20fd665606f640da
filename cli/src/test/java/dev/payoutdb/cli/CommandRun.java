package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;

/** The result of a command that ran in this JVM. */
public record CommandRun(int exitCode, String output, String errorOutput) {
    public static CommandRun run(String... arguments) {
        StringWriter output = new StringWriter();
        StringWriter errorOutput = new StringWriter();
        int exitCode = PayoutdbCommand.createCommandLine()
                .setOut(new PrintWriter(output, true))
                .setErr(new PrintWriter(errorOutput, true))
                .execute(arguments);
        return new CommandRun(exitCode, output.toString(), errorOutput.toString());
    }

    public CommandRun expectExit(int expectedExitCode) {
        assertThat(exitCode).as("exit code after:%n%s%s", output, errorOutput).isEqualTo(expectedExitCode);
        return this;
    }

    public JsonNode parseJson() throws IOException {
        return new ObjectMapper().readTree(output);
    }
}
