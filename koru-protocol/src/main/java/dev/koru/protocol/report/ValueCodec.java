package dev.koru.protocol.report;

import java.util.Arrays;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * Stores a measured value in 16 bits, as three significant decimal digits with a magnitude from 1e-18 to 9.99e17. A value
 * such as 4.2 thus survives exactly, and compares with a limit as it did on the robot. Codes have the order of their
 * values. Larger magnitudes saturate, and smaller ones become 0.
 */
public final class ValueCodec {
    private static final int MIN_DIGITS = 100;
    private static final int CODES_PER_DECADE = 900;
    private static final int DECADE_COUNT = 36;
    private static final int MIN_EXPONENT = -20;
    static final int MAX_CODE = CODES_PER_DECADE * DECADE_COUNT;

    /** Each of these is an exact double. */
    private static final double[] POWERS_OF_TEN =
            DoubleStream.iterate(1, power -> 10 * power).limit(1 - MIN_EXPONENT).toArray();

    private static final double[] DECADE_STARTS = IntStream.range(0, DECADE_COUNT)
            .mapToDouble(decade -> decodeValue(1 + decade * CODES_PER_DECADE))
            .toArray();

    private ValueCodec() {}

    public static int encodeValue(double value) {
        double magnitude = Math.abs(value);
        int index = Arrays.binarySearch(DECADE_STARTS, magnitude);
        int decade = index >= 0 ? index : -index - 2;
        if (decade < 0) {
            return 0;
        }
        double digits = Math.rint(scaleValue(magnitude, -MIN_EXPONENT - decade));
        int code = (int) Math.min(MAX_CODE, 1 + decade * CODES_PER_DECADE + digits - MIN_DIGITS);
        return value < 0 ? -code : code;
    }

    public static double decodeValue(int code) {
        if (code == 0) {
            return 0;
        }
        int offset = Math.abs(code) - 1;
        return Math.copySign(
                scaleValue(MIN_DIGITS + offset % CODES_PER_DECADE, MIN_EXPONENT + offset / CODES_PER_DECADE),
                (double) code);
    }

    private static double scaleValue(double value, int exponent) {
        return exponent >= 0 ? value * POWERS_OF_TEN[exponent] : value / POWERS_OF_TEN[-exponent];
    }
}
