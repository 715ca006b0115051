package io.twinlog.peers;

import io.twinlog.bench.load.Figures;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Draws each store's 99th percentile against the rate that it committed, as SVG with both axes logarithmic. */
final class Chart {
    private static final List<String> COLOURS =
            List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#555555");
    private static final int LEFT = 70;
    private static final int RIGHT = 770;
    private static final int TOP = 50;
    private static final int BOTTOM = 420;
    private static final double LEAST_RATE = 500;
    private static final double MOST_RATE = 4_000_000;
    private static final double LEAST_MS = 0.3;
    private static final double MOST_MS = 1000;

    private final StringBuilder svg = new StringBuilder();

    private Chart() {}

    static String draw(Map<Peer, List<Figures>> curves) {
        Chart chart = new Chart();
        chart.add(
                "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 800 480' font-family='sans-serif' font-size='13'>");
        chart.add("<rect width='800' height='480' fill='white'/>");
        chart.axes();
        curves.forEach(chart::curve);
        chart.add("</svg>");
        return chart.svg.toString();
    }

    private void axes() {
        for (int rate = 1000; rate < MOST_RATE; rate *= 10) {
            for (int tick : new int[] {rate, 3 * rate}) {
                add("<path d='M%.1f %dV%d' stroke='#ddd'/>", x(tick), TOP, BOTTOM);
                add("<text x='%.1f' y='%d' text-anchor='middle'>%,d</text>", x(tick), BOTTOM + 18, tick);
            }
        }
        for (int ms = 1; ms <= MOST_MS; ms *= 10) {
            add("<path d='M%d %.1fH%d' stroke='#ddd'/>", LEFT, y(ms), RIGHT);
            add("<text x='%d' y='%.1f' text-anchor='end'>%,d</text>", LEFT - 8, y(ms) + 4, ms);
        }
        add(
                "<text x='%d' y='%d' text-anchor='middle'>claims committed a second</text>",
                (LEFT + RIGHT) / 2, BOTTOM + 44);
        add(
                "<text transform='translate(20 %d) rotate(-90)' text-anchor='middle'>p99 latency, ms</text>",
                (TOP + BOTTOM) / 2);
    }

    private void curve(Peer peer, List<Figures> runs) {
        String colour = COLOURS.get(peer.ordinal());
        add(
                "<g fill='%s'><text x='%d' y='%d' font-weight='bold'>● %s</text>",
                colour, LEFT + 230 * (peer.ordinal() % 3), 20 + 18 * (peer.ordinal() / 3), peer.title());
        runs.forEach(run -> add("<circle cx='%.1f' cy='%.1f' r='3.5'/>", x(run.committedPerSecond()), y(run.p99Ms())));
        add("</g><polyline fill='none' stroke='%s' stroke-width='2' points='", colour);
        runs.forEach(run -> add("%.1f,%.1f", x(run.committedPerSecond()), y(run.p99Ms())));
        add("'/>");
    }

    private static double x(double rate) {
        return LEFT + (RIGHT - LEFT) * share(rate, LEAST_RATE, MOST_RATE);
    }

    private static double y(double ms) {
        return BOTTOM - (BOTTOM - TOP) * share(ms, LEAST_MS, MOST_MS);
    }

    private static double share(double value, double least, double most) {
        return Math.log(Math.clamp(value, least, most) / least) / Math.log(most / least);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void add(String format, Object... arguments) {
        svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
    }
}
