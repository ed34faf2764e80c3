// secp256k1 arithmetic in the eight lanes of AVX-512 IFMA. No branch depends on a lane's data.

#include "curve.h"

#include <immintrin.h>
#include <string.h>

#define IFMA __attribute__((target("avx512f,avx512ifma")))
#define INLINE_IFMA static inline __attribute__((always_inline)) IFMA
#define UNROLL _Pragma("GCC unroll 10")

enum { LIMB_BITS = 52, TOP_LIMB_BITS = 48, MAX_DIGIT = 1 << (WINDOW_BITS - 1), CURVE_B = 7 };

typedef uint64_t vector __attribute__((vector_size(64)));

// An integer that is congruent to a field element. Every function takes and returns normalized
// limbs: the top one is below 2^48 + 2^12, and the others are below 2^52.
typedef struct { vector limbs[LIMB_COUNT]; } field;

// Homogeneous projective coordinates. The point at infinity is (0, 1, 0).
typedef struct { field x, y, z; } point;

static const uint64_t PRIME[LIMB_COUNT] = {0xffffefffffc2f, 0xfffffffffffff, 0xfffffffffffff, 0xfffffffffffff, 0xffffffffffff};
// 2^256 - PRIME.
static const uint64_t PRIME_COMPLEMENT = 0x1000003d1;
// The cube root of unity for which lambda * (x, y) = (BETA * x, y).
static const uint64_t BETA[LIMB_COUNT] = {0x96c28719501ee, 0x7512f58995c13, 0xc3434e99cf049, 0x7106e64479ea, 0x7ae96a2b657c};
// (PRIME + 1) / 4 and PRIME - 2, with the least significant word first.
static const uint64_t ROOT_EXPONENT[4] = {0xffffffffbfffff0c, UINT64_MAX, UINT64_MAX, UINT64_MAX >> 2};
static const uint64_t INVERSE_EXPONENT[4] = {0xfffffffefffffc2d, UINT64_MAX, UINT64_MAX, UINT64_MAX};

INLINE_IFMA field broadcast_limbs(const uint64_t limbs[LIMB_COUNT]) {
    field result;
    UNROLL for (int i = 0; i < LIMB_COUNT; i++) result.limbs[i] = (vector)_mm512_set1_epi64(limbs[i]);
    return result;
}

INLINE_IFMA field broadcast_integer(uint64_t value) { return broadcast_limbs((uint64_t[LIMB_COUNT]){value}); }

// Accepts any limbs below 2^63.
INLINE_IFMA field normalize_field(field a) {
    vector excess = a.limbs[LIMB_COUNT - 1] >> TOP_LIMB_BITS;
    a.limbs[LIMB_COUNT - 1] &= (UINT64_C(1) << TOP_LIMB_BITS) - 1;
    a.limbs[0] = (vector)_mm512_madd52lo_epu64((__m512i)a.limbs[0], (__m512i)excess, _mm512_set1_epi64(PRIME_COMPLEMENT));
    UNROLL for (int i = 0; i < LIMB_COUNT - 1; i++) {
        a.limbs[i + 1] += a.limbs[i] >> LIMB_BITS;
        a.limbs[i] &= (UINT64_C(1) << LIMB_BITS) - 1;
    }
    return a;
}

INLINE_IFMA field add_fields(field a, field b) {
    UNROLL for (int i = 0; i < LIMB_COUNT; i++) a.limbs[i] += b.limbs[i];
    return normalize_field(a);
}

// Each limb of 2 * PRIME exceeds any normalized limb.
INLINE_IFMA field subtract_fields(field a, field b) {
    UNROLL for (int i = 0; i < LIMB_COUNT; i++) a.limbs[i] += 2 * PRIME[i] - b.limbs[i];
    return normalize_field(a);
}

// factor is below 2^11.
INLINE_IFMA field scale_field(field a, uint64_t factor) {
    UNROLL for (int i = 0; i < LIMB_COUNT; i++) a.limbs[i] *= factor;
    return normalize_field(a);
}

// Adds the product of the low 52 bits of a and of b to two consecutive limbs.
INLINE_IFMA void accumulate_product(vector *limbs, vector a, vector b) {
    limbs[0] = (vector)_mm512_madd52lo_epu64((__m512i)limbs[0], (__m512i)a, (__m512i)b);
    limbs[1] = (vector)_mm512_madd52hi_epu64((__m512i)limbs[1], (__m512i)a, (__m512i)b);
}

INLINE_IFMA field multiply_fields(field a, field b) {
    // Each limb of product is below 2^56, and the top one is below 2^46.
    vector product[2 * LIMB_COUNT] = {0};
    UNROLL for (int i = 0; i < LIMB_COUNT; i++) {
        UNROLL for (int j = 0; j < LIMB_COUNT; j++) accumulate_product(&product[i + j], a.limbs[i], b.limbs[j]);
    }
    UNROLL for (int i = LIMB_COUNT; i < 2 * LIMB_COUNT - 1; i++) product[i + 1] += product[i] >> LIMB_BITS;

    // The upper limbs have the weight 2^260. Folding them into the lower ones leaves one such limb.
    vector weight = (vector)_mm512_set1_epi64(PRIME_COMPLEMENT << 4), folded[LIMB_COUNT + 1] = {0};
    UNROLL for (int i = 0; i < LIMB_COUNT; i++) folded[i] = product[i];
    UNROLL for (int i = 0; i < LIMB_COUNT; i++) accumulate_product(&folded[i], product[LIMB_COUNT + i], weight);
    accumulate_product(folded, folded[LIMB_COUNT], weight);
    return normalize_field((field){{folded[0], folded[1], folded[2], folded[3], folded[4]}});
}

static IFMA field exponentiate_field(const field *base, const uint64_t exponent[4]) {
    field result = broadcast_integer(1), powers[16] = {result};
    for (int i = 1; i < 16; i++) powers[i] = multiply_fields(powers[i - 1], *base);
    for (int bit = 255; bit >= 0; bit--) {
        result = multiply_fields(result, result);
        if (bit % 4 == 0) result = multiply_fields(result, powers[exponent[bit / 64] >> bit % 64 & 15]);
    }
    return result;
}

// Returns a1 * b2 + b1 * a2, given aa = a1 * a2 and bb = b1 * b2.
INLINE_IFMA field sum_cross_products(field a1, field b1, field a2, field b2, field aa, field bb) {
    return subtract_fields(multiply_fields(add_fields(a1, b1), add_fields(a2, b2)), add_fields(aa, bb));
}

// add_point and double_point use the complete formulas of Renes, Costello and Batina for a = 0. They
// hold for equal and opposite points and for infinity, so no signature reaches a special case.
static IFMA void add_point(point *p, const point *q) {
    field xx = multiply_fields(p->x, q->x), yy = multiply_fields(p->y, q->y), zz = multiply_fields(p->z, q->z);
    field xy = sum_cross_products(p->x, p->y, q->x, q->y, xx, yy);
    field yz = sum_cross_products(p->y, p->z, q->y, q->z, yy, zz);
    field xz = scale_field(sum_cross_products(p->x, p->z, q->x, q->z, xx, zz), 3 * CURVE_B);
    xx = scale_field(xx, 3);
    zz = scale_field(zz, 3 * CURVE_B);
    field sum = add_fields(yy, zz), difference = subtract_fields(yy, zz);
    p->x = subtract_fields(multiply_fields(xy, difference), multiply_fields(yz, xz));
    p->y = add_fields(multiply_fields(sum, difference), multiply_fields(xx, xz));
    p->z = add_fields(multiply_fields(yz, sum), multiply_fields(xx, xy));
}

static IFMA void double_point(point *p) {
    field xy = multiply_fields(p->x, p->y), yy = multiply_fields(p->y, p->y), yz = multiply_fields(p->y, p->z);
    field zz = scale_field(multiply_fields(p->z, p->z), 3 * CURVE_B);
    field sum = add_fields(yy, zz), difference = subtract_fields(yy, scale_field(zz, 3));
    yy = scale_field(yy, 8);
    p->x = multiply_fields(scale_field(xy, 2), difference);
    p->y = add_fields(multiply_fields(sum, difference), multiply_fields(yy, zz));
    p->z = multiply_fields(yy, yz);
}

INLINE_IFMA field load_field(const field_lanes *source) {
    field result;
    memcpy(&result, source, sizeof result);
    return result;
}

INLINE_IFMA void store_field(field_lanes *target, field value) { memcpy(target, &value, sizeof value); }

// Returns b in the lanes of mask, and a in the others.
INLINE_IFMA field blend_fields(__mmask8 mask, field a, field b) {
    UNROLL for (int i = 0; i < LIMB_COUNT; i++) a.limbs[i] = (vector)_mm512_mask_blend_epi64(mask, (__m512i)a.limbs[i], (__m512i)b.limbs[i]);
    return a;
}

// Returns digits[lane] * multiples[1] in each lane.
static IFMA point select_multiple(const point multiples[MAX_DIGIT + 1], const int8_t digits[LANE_COUNT]) {
    __m512i factors = _mm512_cvtepi8_epi64(_mm_loadl_epi64((const __m128i *)digits));
    field x = multiples[0].x, y = multiples[0].y, z = multiples[0].z;
    for (int i = 1; i <= MAX_DIGIT; i++) {
        __mmask8 is_selected = _mm512_cmpeq_epi64_mask(_mm512_abs_epi64(factors), _mm512_set1_epi64(i));
        x = blend_fields(is_selected, x, multiples[i].x);
        y = blend_fields(is_selected, y, multiples[i].y);
        z = blend_fields(is_selected, z, multiples[i].z);
    }
    __mmask8 is_negative = _mm512_cmplt_epi64_mask(factors, _mm512_setzero_si512());
    return (point){x, blend_fields(is_negative, y, subtract_fields(broadcast_integer(0), y)), z};
}

IFMA void ecrecover_compute_y(point_lanes *points) {
    field x = load_field(&points->x);
    field square = add_fields(multiply_fields(multiply_fields(x, x), x), broadcast_integer(CURVE_B));
    store_field(&points->y, exponentiate_field(&square, ROOT_EXPONENT));
}

IFMA void ecrecover_sum_terms(point_lanes *sum, const term_lanes *terms) {
    point total = {.y = broadcast_integer(1)}, multiples[TERM_COUNT][MAX_DIGIT + 1];
    for (int term = 0; term < TERM_COUNT; term++) {
        multiples[term][0] = total;
        multiples[term][1] = (point){load_field(&terms[term].point.x), load_field(&terms[term].point.y), broadcast_integer(1)};
        for (int i = 2; i <= MAX_DIGIT; i++) {
            multiples[term][i] = multiples[term][i - 1];
            add_point(&multiples[term][i], &multiples[term][1]);
        }
    }
    for (int window = WINDOW_COUNT - 1; window >= 0; window--) {
        for (int term = 0; term < TERM_COUNT; term++) {
            point addend = select_multiple(multiples[term], terms[term].digits[0][window]);
            add_point(&total, &addend);
            addend = select_multiple(multiples[term], terms[term].digits[1][window]);
            addend.x = multiply_fields(addend.x, broadcast_limbs(BETA));
            add_point(&total, &addend);
        }
        for (int i = 0; i < WINDOW_BITS && window > 0; i++) double_point(&total);
    }
    field inverse = exponentiate_field(&total.z, INVERSE_EXPONENT);
    store_field(&sum->x, multiply_fields(total.x, inverse));
    store_field(&sum->y, multiply_fields(total.y, inverse));
}
