/**
 * HTTP on every node. A request passes {@link RequestDecoder}, {@link RequestCollector}, {@link HttpConnection} and
 * {@link RequestDispatcher} to its route, which makes a call of the Java client on the same thread. {@link AnswerWriter}
 * sends the answer.
 */
@NullMarked
package io.twinlog.server.http;

import org.jspecify.annotations.NullMarked;
