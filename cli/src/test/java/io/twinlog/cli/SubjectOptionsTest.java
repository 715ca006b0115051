package io.twinlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.broker.policy.Subject;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class SubjectOptionsTest {
    @Test
    void aListOfRolesIsRefused() {
        assertThat(subjectOf("pumps")).isEqualTo(Subject.role("pumps"));
        assertThatThrownBy(() -> subjectOf("pumps,valves")).hasMessageContaining("one role at a time");
    }

    private static Subject subjectOf(String role) {
        return CommandLine.populateCommand(new SubjectOptions.Any(), "--role", role).subject;
    }
}
