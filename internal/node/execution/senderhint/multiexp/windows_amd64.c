// A multi-scalar multiplication on secp256k1, with one window of up to 8 bits in each lane of AVX-512 IFMA.
#include <immintrin.h>
#include <stdint.h>
#include <stddef.h>
#include <string.h>

#define IFMA __attribute__((target("avx512f,avx512dq,avx512ifma")))
#define INLINE static inline __attribute__((always_inline)) IFMA
#define UNROLL _Pragma("GCC unroll 16")
#define BROADCAST(value) _mm512_set1_epi64(value)
#define MASK52 BROADCAST((1ULL << 52) - 1)

// A field element in each of 8 lanes, in radix 2^52. A normalized one has limbs below 2^52, and a last one below 2^49.
typedef struct { __m512i limbs[5]; } element;
typedef struct { element x, y, z; } point;

INLINE element normalize_with_overflow(element a, __m512i overflow) {
  const __m512i factor = BROADCAST(0x1000003D1);
  __m512i top = _mm512_srli_epi64(a.limbs[4], 48) + overflow;
  a.limbs[4] &= BROADCAST((1ULL << 48) - 1);
  a.limbs[0] = _mm512_madd52lo_epu64(a.limbs[0], top, factor);
  a.limbs[1] = _mm512_madd52hi_epu64(a.limbs[1], top, factor);
  UNROLL for (int i = 0; i < 4; i++) { a.limbs[i + 1] += _mm512_srli_epi64(a.limbs[i], 52); a.limbs[i] &= MASK52; }
  return a;
}
INLINE element normalize_element(element a) { return normalize_with_overflow(a, _mm512_setzero_si512()); }
INLINE element add_elements(element a, element b) { UNROLL for (int i = 0; i < 5; i++) a.limbs[i] += b.limbs[i]; return a; }
INLINE element scale_element(element a, long long factor) { UNROLL for (int i = 0; i < 5; i++) a.limbs[i] *= factor; return a; }
// b is normalized.
INLINE element subtract_elements(element a, element b) {
  static const uint64_t modulus[5] = {0xFFFFEFFFFFC2F, 0xFFFFFFFFFFFFF, 0xFFFFFFFFFFFFF, 0xFFFFFFFFFFFFF, 0xFFFFFFFFFFFF};
  UNROLL for (int i = 0; i < 5; i++) a.limbs[i] += BROADCAST(2 * modulus[i]) - b.limbs[i];
  return a;
}
INLINE element multiply_elements(element a, element b) {
  __m512i columns[10] = {0}, overflow = _mm512_setzero_si512();
  UNROLL for (int i = 0; i < 5; i++) UNROLL for (int j = 0; j < 5; j++) {
    columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], a.limbs[i], b.limbs[j]);
    columns[i + j + 1] = _mm512_madd52hi_epu64(columns[i + j + 1], a.limbs[i], b.limbs[j]);
  }
  UNROLL for (int i = 5; i < 9; i++) columns[i + 1] += _mm512_srli_epi64(columns[i], 52);
  const __m512i factor = BROADCAST(0x1000003D10);
  UNROLL for (int i = 0; i < 5; i++) {
    a.limbs[i] = _mm512_madd52lo_epu64(columns[i] + overflow, columns[i + 5], factor);
    overflow = _mm512_madd52hi_epu64(_mm512_setzero_si512(), columns[i + 5], factor);
  }
  return normalize_with_overflow(a, _mm512_slli_epi64(overflow, 4));
}

// The complete projective formulas of Renes, Costello and Batina: no input is exceptional.
INLINE point finish_addition(element xx, element yy, element zz, element xy, element yz, element xz) {
  element scaled_zz = normalize_element(scale_element(zz, 21)), scaled_xz = normalize_element(scale_element(xz, 21));
  element sum = normalize_element(add_elements(yy, scaled_zz)), difference = normalize_element(subtract_elements(yy, scaled_zz));
  xx = normalize_element(scale_element(xx, 3)), xy = normalize_element(xy), yz = normalize_element(yz);
  return (point){
      normalize_element(subtract_elements(multiply_elements(xy, difference), multiply_elements(yz, scaled_xz))),
      normalize_element(add_elements(multiply_elements(sum, difference), multiply_elements(xx, scaled_xz))),
      normalize_element(add_elements(multiply_elements(yz, sum), multiply_elements(xx, xy)))};
}
INLINE element compute_cross_term(element a1, element b1, element a2, element b2, element aa, element bb) {
  return subtract_elements(subtract_elements(multiply_elements(normalize_element(add_elements(a1, b1)), normalize_element(add_elements(a2, b2))), aa), bb);
}
static IFMA void add_points(point *a, const point *b) {
  element xx = multiply_elements(a->x, b->x), yy = multiply_elements(a->y, b->y), zz = multiply_elements(a->z, b->z);
  *a = finish_addition(xx, yy, zz, compute_cross_term(a->x, a->y, b->x, b->y, xx, yy), compute_cross_term(a->y, a->z, b->y, b->z, yy, zz), compute_cross_term(a->x, a->z, b->x, b->z, xx, zz));
}
static IFMA void double_point(point *a) {
  element yy = multiply_elements(a->y, a->y), scaled_zz = normalize_element(scale_element(multiply_elements(a->z, a->z), 21));
  element xy = normalize_element(scale_element(multiply_elements(a->x, a->y), 2)), yz = multiply_elements(a->y, a->z);
  element sum = normalize_element(add_elements(yy, scaled_zz)), scaled_yy = normalize_element(scale_element(yy, 8));
  element difference = normalize_element(subtract_elements(yy, normalize_element(scale_element(scaled_zz, 3))));
  *a = (point){
      multiply_elements(xy, difference),
      normalize_element(add_elements(multiply_elements(sum, difference), multiply_elements(scaled_yy, scaled_zz))),
      multiply_elements(scaled_yy, yz)};
}
INLINE point add_affine_point(point a, element x, element y) {
  element xx = multiply_elements(a.x, x), yy = multiply_elements(a.y, y);
  return finish_addition(xx, yy, a.z, compute_cross_term(a.x, a.y, x, y, xx, yy), add_elements(multiply_elements(y, a.z), a.y), add_elements(multiply_elements(x, a.z), a.x));
}

INLINE void transpose_rows(__m512i *rows) {
  static const long long low[3][8] = {{0, 8, 2, 10, 4, 12, 6, 14}, {0, 1, 8, 9, 4, 5, 12, 13}, {0, 1, 2, 3, 8, 9, 10, 11}};
  UNROLL for (int stage = 0; stage < 3; stage++) UNROLL for (int i = 0; i < 8; i++) {
    int distance = 1 << stage;
    if (i & distance) continue;
    __m512i indexes = _mm512_loadu_si512(low[stage]), first = rows[i], second = rows[i + distance];
    rows[i] = _mm512_permutex2var_epi64(first, indexes, second);
    rows[i + distance] = _mm512_permutex2var_epi64(first, indexes + distance, second);
  }
}

typedef union { point value; __m512i rows[16]; } transposable_point;
// Go does not align a bucket_table to 64 bytes.
typedef __m512i_u bucket_table[256][8][2];
typedef struct { uint64_t x[5], y[5]; uint8_t digits[8]; } term;

INLINE point load_buckets(bucket_table buckets, const uint8_t *digits) {
  transposable_point loaded;
  UNROLL for (int lane = 0; lane < 8; lane++) { loaded.rows[lane] = buckets[digits[lane]][lane][0]; loaded.rows[8 + lane] = buckets[digits[lane]][lane][1]; }
  transpose_rows(loaded.rows), transpose_rows(loaded.rows + 8);
  return loaded.value;
}

// add_windows shifts each lane of sums by 8 windows, and adds the terms' points, each multiplied by its digit for that lane.
IFMA void add_windows(const term *terms, size_t term_count, int window_bits, bucket_table buckets, uint64_t *sums) {
  const int digit_count = 1 << window_bits;
  memset(buckets, 0, digit_count * sizeof buckets[0]);
  for (int digit = 0; digit < digit_count; digit++) for (int lane = 0; lane < 8; lane++) buckets[digit][lane][0][5] = 1; // The point at infinity has y = 1.
  for (size_t index = 0; index < term_count; index++) {
    const uint8_t *digits = terms[index].digits;
    element x, y;
    UNROLL for (int i = 0; i < 5; i++) { x.limbs[i] = BROADCAST(terms[index].x[i]); y.limbs[i] = BROADCAST(terms[index].y[i]); }
    transposable_point sum = {.rows = {{0}}};
    sum.value = add_affine_point(load_buckets(buckets, digits), x, y);
    transpose_rows(sum.rows), transpose_rows(sum.rows + 8);
    UNROLL for (int lane = 0; lane < 8; lane++) { buckets[digits[lane]][lane][0] = sum.rows[lane]; buckets[digits[lane]][lane][1] = sum.rows[8 + lane]; }
  }
  point running = {0}, total;
  running.y.limbs[0] = BROADCAST(1);
  memcpy(&total, sums, sizeof total);
  for (int bit = 0; bit < 8 * window_bits; bit++) double_point(&total);
  for (int digit = digit_count - 1; digit > 0; digit--) {
    uint8_t same_digits[8];
    memset(same_digits, digit, 8);
    point bucket = load_buckets(buckets, same_digits);
    add_points(&running, &bucket), add_points(&total, &running);
  }
  memcpy(sums, &total, sizeof total);
}
