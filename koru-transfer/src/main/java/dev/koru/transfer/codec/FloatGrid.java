package dev.koru.transfer.codec;

/**
 * Divides the bit patterns of a float type into cells, which are numbered in the order of their values. From the grid exponent
 * on, each float is a cell. Below it, all cells span that exponent's last place, as subnormal numbers do. The low bits of a float
 * locate it in its cell. Patterns are sign-extended, and a cell of a 16-bit type is valid modulo 2^16.
 */
@SuppressWarnings("ImmutableEnumChecker") // Only the constructor writes the tables.
enum FloatGrid {
    BF16(2, 7),
    FP16(2, 10),
    FP32(4, 23);

    /** The two cells at zero have the floats of the lowest exponents, which need this many bits. */
    private static final int ZERO_CELL_EXPONENT_BITS = 3;

    final int width;
    final int fractionBits;
    final int gridExponent;

    /** The tables are empty for fp32. */
    private final short[] cellsByBits;

    private final int[] entriesByCell;

    FloatGrid(int width, int fractionBits) {
        this.width = width;
        this.fractionBits = fractionBits;
        gridExponent = fractionBits + (1 << ZERO_CELL_EXPONENT_BITS);
        cellsByBits = new short[width == 2 ? 1 << Short.SIZE : 0];
        entriesByCell = new int[cellsByBits.length];
        for (int index = 0; index < cellsByBits.length; index++) {
            int value = (short) index;
            cellsByBits[index] = (short) computeCell(value);
            entriesByCell[index] = (computeFirstBits(value) << Byte.SIZE) | computeLowBitCount(value);
        }
    }

    int getCell(int bits) {
        return width == 2 ? cellsByBits[(char) bits] : computeCell(bits);
    }

    int getLowBitCount(int cell) {
        return width == 2 ? entriesByCell[(char) cell] & 0xff : computeLowBitCount(cell);
    }

    /** The caller must not change it. */
    short[] getCellsByBits() {
        return cellsByBits;
    }

    /** The lowest byte of an entry is its cell's number of low bits, and the rest its first pattern. The caller must not change it. */
    int[] getEntriesByCell() {
        return entriesByCell;
    }

    int computeCell(int bits) {
        int magnitude = getMagnitude(bits);
        int shift = clampToPositive(gridExponent - (magnitude >>> fractionBits));
        return ((magnitude - ((gridExponent - 1 - shift) << fractionBits)) >> shift) ^ (bits >> 31);
    }

    int computeLowBitCount(int cell) {
        int distance = cell ^ (cell >> 31);
        return distance == 0
                ? fractionBits + ZERO_CELL_EXPONENT_BITS
                : clampToPositive(Integer.numberOfLeadingZeros(distance) - (31 - fractionBits));
    }

    int computeFirstBits(int cell) {
        int distance = cell ^ (cell >> 31);
        int shift = computeLowBitCount(cell);
        int magnitude = distance == 0 ? 0 : (distance << shift) + ((gridExponent - 1 - shift) << fractionBits);
        return ((cell >> 31) << (8 * width - 1)) | magnitude;
    }

    int getMagnitude(int bits) {
        return bits & ~(-1 << (8 * width - 1));
    }

    /** It has no branch, which random weights would mispredict. */
    private static int clampToPositive(int value) {
        return value & ~(value >> 31);
    }
}
