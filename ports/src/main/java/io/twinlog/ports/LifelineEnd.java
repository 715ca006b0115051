package io.twinlog.ports;

/**
 * How a lifeline ended. A lifeline is two idle connections to one process. That process sets them up so that, when it
 * dies, its kernel closes the first in good order and resets the second. While it lives it never closes either in good
 * order.
 *
 * @param direct whether both ends of each connection saw the same addresses and ports
 */
public record LifelineEnd(boolean direct, Close first, Close second) {
    public enum Close {
        /** The connection ended with a FIN. */
        ORDERLY,
        /** The connection ended with a reset, or any other error. */
        ABRUPT,
        /** It was still open a second after the other had ended. */
        NONE
    }

    /**
     * A firewall can only reset connections. A proxy can also close them in good order, but it shows in the addresses. One
     * that hides there too cannot tell the two connections apart, and ends both in the same way.
     */
    public boolean provesDeath() {
        return direct && first == Close.ORDERLY && second == Close.ABRUPT;
    }
}
