package io.twinlog.artemis;

import static io.twinlog.broker.passwords.PasswordHash.DEFAULT_ROUNDS;

import java.io.IOException;

/** Prints a hash of all the bytes on standard input, on a broker's machine that lacks the twinlog command. */
final class PasswordHash {
    private PasswordHash() {}

    public static void main(String[] none) throws IOException {
        System.out.println(io.twinlog.broker.passwords.PasswordHash.of(System.in.readAllBytes(), DEFAULT_ROUNDS)
                .text());
    }
}
