package io.twinlog.faults.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.DoubleStream;

/** One panel of the page, as SVG. Every panel has the same time axis, with the faults drawn across it. */
final class Chart {
    private static final int WIDTH = 1200;
    private static final int LEFT = 70;
    private static final int RIGHT = WIDTH - 20;
    private static final int TOP = 26;
    private static final int HEIGHT = 170;
    private static final int BOTTOM = HEIGHT - 22;

    record Point(double time, double value) {}

    private record Line(String label, String colour, List<Point> points) {}

    private final String title;
    private final List<Line> lines = new ArrayList<>();

    Chart(String title) {
        this.title = title;
    }

    Chart line(String label, String colour, List<Point> points) {
        lines.add(new Line(label, colour, points));
        return this;
    }

    String linear(double end, List<Chronicle.Event> faults) {
        double step = Math.max(1, roundStep(highest() / 4));
        double top = step * (Math.floor(highest() / step) + 1);
        return draw(end, faults, value -> value / top, DoubleStream.iterate(0, v -> v <= top, v -> v + step));
    }

    String logarithmic(double end, List<Chronicle.Event> faults) {
        double least = 0.1;
        double decades = Math.ceil(Math.log10(Math.max(highest(), 10) / least));
        return draw(
                end,
                faults,
                value -> Math.log10(Math.max(value, least) / least) / decades,
                DoubleStream.iterate(least, v -> v * 10).limit((long) decades + 1));
    }

    private double highest() {
        return lines.stream()
                .flatMap(line -> line.points().stream())
                .mapToDouble(Point::value)
                .reduce(1, Math::max);
    }

    /** The first of 1, 2 and 5 times a power of ten that is at least this. */
    private static double roundStep(double least) {
        double power = Math.pow(10, Math.floor(Math.log10(least)));
        return DoubleStream.of(1, 2, 5, 10)
                .map(factor -> factor * power)
                .filter(step -> step >= least)
                .findFirst()
                .orElseThrow();
    }

    private String draw(double end, List<Chronicle.Event> faults, DoubleUnaryOperator share, DoubleStream ticks) {
        DoubleUnaryOperator x = time -> LEFT + (RIGHT - LEFT) * time / end;
        DoubleUnaryOperator y = value -> BOTTOM - (BOTTOM - TOP) * share.applyAsDouble(value);
        StringBuilder svg = new StringBuilder(format("<svg viewBox='0 0 %d %d' role='img'>", WIDTH, HEIGHT));
        svg.append(format("<text x='%d' y='15'><tspan font-weight='bold'>%s</tspan>", LEFT, title));
        lines.stream()
                .filter(line -> !line.label().isEmpty())
                .forEach(
                        line -> svg.append(format("<tspan dx='16' fill='%s'>%s</tspan>", line.colour(), line.label())));
        svg.append("</text>");
        ticks.forEach(tick -> svg.append(format(
                "<path d='M%d %.1fH%d' class='grid'/><text x='%d' y='%.1f' text-anchor='end'>%s</text>",
                LEFT,
                y.applyAsDouble(tick),
                RIGHT,
                LEFT - 6,
                y.applyAsDouble(tick) + 4,
                format(tick > 0 && tick < 1 ? "%.1f" : "%,.0f", tick))));
        double step = Math.max(1, roundStep(end / 12));
        DoubleStream.iterate(0, time -> time <= end, time -> time + step)
                .forEach(time -> svg.append(format(
                        "<text x='%.1f' y='%d' text-anchor='middle'>%.0f s</text>",
                        x.applyAsDouble(time), HEIGHT - 6, time)));
        faults.forEach(fault -> svg.append(format(
                "<path d='M%.1f %dV%d' class='fault'><title>%s</title></path>",
                x.applyAsDouble(fault.time()), TOP, BOTTOM, Page.escape(fault.text()))));
        for (Line line : lines) {
            svg.append(format("<polyline stroke='%s' points='", line.colour()));
            line.points()
                    .forEach(point -> svg.append(
                            format("%.1f,%.1f ", x.applyAsDouble(point.time()), y.applyAsDouble(point.value()))));
            svg.append("'/>");
        }
        return svg.append("</svg>\n").toString();
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static String format(String format, Object... arguments) {
        return String.format(Locale.ROOT, format, arguments);
    }
}
