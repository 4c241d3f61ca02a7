/* Runs a table of float32 array operations in one call. native.py builds the table, and owns the arrays. */

#include <math.h>
#include <stdint.h>
#include <string.h>

#if defined(__x86_64__) && defined(__GLIBC__)
#define FOR_EACH_CPU __attribute__((target_clones("avx512f", "fma", "default")))
#else
#define FOR_EACH_CPU
#endif
#define INLINE static inline __attribute__((always_inline))

enum { AXIS_COUNT = 6, LAST = AXIS_COUNT - 1, PANEL_WIDTH = 32, TILE_HEIGHT = 4, LANE_COUNT = 8 };
enum { PRODUCT = 1, COPY, ADD, SUBTRACT, MULTIPLY, DIVIDE, MAXIMUM, MINIMUM, COPYSIGN, POWER, ABSOLUTE, EXP, LOG1P };

typedef struct {
    int64_t address, strides[AXIS_COUNT]; /* In bytes. */
} Operand;

typedef struct {
    int64_t opcode, shape[AXIS_COUNT];
    Operand result, first, second;
} Instruction;

INLINE int64_t get_stride(const Operand *operand, int axis) { return operand->strides[axis] / (int64_t)sizeof(float); }

/* Multiplies `height` rows by one (depth, PANEL_WIDTH) panel, and stores the first `width` columns. */
INLINE void multiply_tile(const Instruction *item, float *result, const float *rows, const float *panel,
                          const int height, int64_t width) {
    float sums[TILE_HEIGHT][PANEL_WIDTH];
    int64_t row_stride = get_stride(&item->first, LAST - 2), depth_stride = get_stride(&item->first, LAST);
    int64_t result_stride = get_stride(&item->result, LAST - 2), column_stride = get_stride(&item->result, LAST - 1);
    for (int row = 0; row < height; row++)
        for (int column = 0; column < PANEL_WIDTH; column++) sums[row][column] = 0;
    for (int64_t depth = item->shape[LAST]; depth > 0; depth--, rows += depth_stride, panel += PANEL_WIDTH)
#pragma GCC unroll 4
        for (int row = 0; row < height; row++)
            for (int column = 0; column < PANEL_WIDTH; column++)
                sums[row][column] += rows[row * row_stride] * panel[column];
    for (int row = 0; row < height; row++)
        if (width == PANEL_WIDTH && column_stride == 1)
            memcpy(result + row * result_stride, sums[row], sizeof sums[row]);
        else
            for (int64_t column = 0; column < width; column++)
                result[row * result_stride + column * column_stride] = sums[row][column];
}

/* The last three axes are rows, columns and depth. `panels` is contiguous: (panels, depth, PANEL_WIDTH). */
FOR_EACH_CPU static void multiply_matrices(const Instruction *item, float *result, const float *rows, const float *panels) {
    int64_t row_count = item->shape[LAST - 2], column_count = item->shape[LAST - 1];
    for (int64_t column = 0; column < column_count; column += PANEL_WIDTH, panels += item->shape[LAST] * PANEL_WIDTH) {
        int64_t width = column_count - column < PANEL_WIDTH ? column_count - column : PANEL_WIDTH;
        for (int64_t row = 0; row < row_count;) {
            float *target = result + row * get_stride(&item->result, LAST - 2) + column * get_stride(&item->result, LAST - 1);
            const float *source = rows + row * get_stride(&item->first, LAST - 2);
            if (row + TILE_HEIGHT <= row_count) {
                multiply_tile(item, target, source, panels, TILE_HEIGHT, width);
                row += TILE_HEIGHT;
            } else {
                multiply_tile(item, target, source, panels, 1, width);
                row++;
            }
        }
    }
}

/* Unlike expf, it vectorises: e^x = 2^n e^r with |r| <= ln(2) / 2, and Taylor's series for e^r. It underflows to 0. */
INLINE float compute_exponential(float x) {
    const float rounder = 0x1.8p23f, ln2_high = 0x1.62e4p-1f, ln2_low = (float)(M_LN2 - 0x1.62e4p-1);
    float shifted = x * (float)M_LOG2E + rounder, n = shifted - rounder, r = x - n * ln2_high - n * ln2_low, sum = 1, power;
    uint32_t bits;
#pragma GCC unroll 7
    for (int order = 7; order > 0; order--) sum = 1 + sum * r * (1.0f / order);
    memcpy(&bits, &shifted, sizeof bits); /* Its lowest bits are n. */
    bits = (bits + 126) << 23;
    memcpy(&power, &bits, sizeof power);
    return x < -86.0f ? 0 : x > 89.0f ? INFINITY : 2 * sum * power;
}

/* Unlike log1pf, it vectorises: 1 + x = 2^n m with m near 1, and ln(m) = 2 atanh((m - 1) / (m + 1)). */
INLINE float compute_log1p(float x) {
    const int32_t min_mantissa_bits = 0x3f3504f3; /* sqrt(1 / 2) */
    float value = 1 + x, mantissa, sum = 0;
    int32_t bits;
    memcpy(&bits, &value, sizeof bits);
    bits = (bits & INT32_MAX) - min_mantissa_bits;
    float n = bits >> 23;
    bits = (bits & 0x7fffff) + min_mantissa_bits;
    memcpy(&mantissa, &bits, sizeof mantissa);
    float ratio = (mantissa - 1) / (mantissa + 1), rounding_error = (x - (value - 1)) / value;
#pragma GCC unroll 5
    for (int order = 9; order > 0; order -= 2) sum = 2.0f / order + sum * ratio * ratio;
    float result = n * (float)M_LN2 + (sum * ratio + rounding_error);
    return value == INFINITY || x == 0 ? x : value > 0 ? result : value == 0 ? -INFINITY : NAN;
}

/* Independent partial sums vectorise, and round less than one running sum. */
INLINE float sum_values(const float *values, int64_t count) {
    float sums[LANE_COUNT] = {0}, total = 0;
    for (; count >= LANE_COUNT; count -= LANE_COUNT, values += LANE_COUNT)
        for (int lane = 0; lane < LANE_COUNT; lane++) sums[lane] += values[lane];
    for (int lane = 0; lane < LANE_COUNT; lane++) total += sums[lane];
    for (int64_t index = 0; index < count; index++) total += values[index];
    return total;
}

#define FOR_EACH_ROW                                                                      \
    for (int64_t row = 0; row < row_count; row++, result += result_row_stride, first += first_row_stride, \
                 second += second_row_stride)

/* An operand is either the result itself or does not overlap it, so the iterations are independent. */
#define LOOP(result_stride, first_stride, second_stride, expression)                      \
    FOR_EACH_ROW _Pragma("GCC ivdep") for (int64_t index = 0; index < count; index++) {   \
        float x = first[index * (first_stride)], y = second[index * (second_stride)];     \
        result[index * (result_stride)] = (expression);                                   \
        (void)y;                                                                          \
    }

/* The compiler vectorises the loops with constant strides. A result stride of 0 reduces `second` into `first`. */
#define CASE(opcode, expression)                                         \
    case opcode:                                                         \
        if (result_stride == 0) {                                        \
            FOR_EACH_ROW {                                               \
                float x = *first;                                        \
                for (int64_t index = 0; index < count; index++) {        \
                    float y = second[index * second_stride];             \
                    x = (expression);                                    \
                    (void)y;                                             \
                }                                                        \
                *result = x;                                             \
            }                                                            \
        } else if (is_contiguous && second_stride == 1) {                \
            LOOP(1, 1, 1, expression)                                    \
        } else if (is_contiguous && second_stride == 0) {                \
            LOOP(1, 1, 0, expression)                                    \
        } else {                                                         \
            LOOP(result_stride, first_stride, second_stride, expression) \
        }                                                                \
        break;

/* Applies an elementwise operation along the last two axes. As in PyTorch's clamp, MAXIMUM and MINIMUM propagate NaN,
   and keep the first of two zeros. */
FOR_EACH_CPU static void map_values(const Instruction *item, float *result, const float *first, const float *second) {
    int64_t row_count = item->shape[LAST - 1], result_row_stride = get_stride(&item->result, LAST - 1);
    int64_t first_row_stride = get_stride(&item->first, LAST - 1), second_row_stride = get_stride(&item->second, LAST - 1);
    int64_t count = item->shape[LAST], result_stride = get_stride(&item->result, LAST);
    int64_t first_stride = get_stride(&item->first, LAST), second_stride = get_stride(&item->second, LAST);
    int is_contiguous = result_stride == 1 && first_stride == 1;
    if (item->opcode == ADD && result_stride == 0 && second_stride == 1) {
        FOR_EACH_ROW *result = *first + sum_values(second, count);
        return;
    }
    switch (item->opcode) {
        CASE(COPY, x)
        CASE(ADD, x + y)
        CASE(SUBTRACT, x - y)
        CASE(MULTIPLY, x * y)
        CASE(DIVIDE, x / y)
        CASE(MAXIMUM, ((x >= y) | (x != x)) ? x : y)
        CASE(MINIMUM, ((x <= y) | (x != x)) ? x : y)
        CASE(COPYSIGN, copysignf(x, y))
        CASE(POWER, powf(x, y))
        CASE(ABSOLUTE, fabsf(x))
        CASE(EXP, compute_exponential(x))
        CASE(LOG1P, compute_log1p(x))
    }
}

static void run_axis(const Instruction *item, int axis, float *result, const float *first, const float *second) {
    int inner_axis = item->opcode == PRODUCT ? LAST - 2 : LAST - 1;
    while (axis < inner_axis && item->shape[axis] == 1) axis++;
    if (axis == inner_axis) {
        (item->opcode == PRODUCT ? multiply_matrices : map_values)(item, result, first, second);
        return;
    }
    for (int64_t index = 0; index < item->shape[axis]; index++)
        run_axis(item, axis + 1, result + index * get_stride(&item->result, axis),
                 first + index * get_stride(&item->first, axis), second + index * get_stride(&item->second, axis));
}

void run_instructions(const Instruction *items, int64_t count) {
    for (const Instruction *item = items; item < items + count; item++)
        run_axis(item, 0, (float *)(intptr_t)item->result.address, (const float *)(intptr_t)item->first.address,
                 (const float *)(intptr_t)item->second.address);
}
