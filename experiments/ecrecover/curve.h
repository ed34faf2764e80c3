#include <stdint.h>

enum {
    LANE_COUNT = 8,
    LIMB_COUNT = 5,
    WINDOW_BITS = 5,
    WINDOW_COUNT = 26,
    TERM_COUNT = 2,
};

// The Go types in lanes.go have the same layouts, and document them.
typedef struct { uint64_t limbs[LIMB_COUNT][LANE_COUNT]; } field_lanes;
typedef struct { field_lanes x, y; } point_lanes;
typedef struct { point_lanes point; int8_t digits[2][WINDOW_COUNT][LANE_COUNT]; } term_lanes;

// Sets y to a square root of x^3 + 7 in each lane in which one exists.
void ecrecover_compute_y(point_lanes *points);

// Sets sum to the sum of TERM_COUNT terms, or to (0, 0) where that is the point at infinity.
void ecrecover_sum_terms(point_lanes *sum, const term_lanes *terms);
