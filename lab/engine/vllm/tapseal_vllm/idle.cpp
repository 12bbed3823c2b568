// The products of idle work. idle/vnni_amd64.go explains the layout: a lane is a row, a group has four adjacent
// activations of each of 32 rows, and activations are stored with 128 added.
#include <cstdint>
#include <cstring>
#ifdef __AVX512VNNI__
#include <immintrin.h>
#endif

typedef uint32_t Lanes __attribute__((vector_size(64), aligned(4), may_alias));
constexpr int HALVES = 2, COLUMNS = 8;

// Adds to each lane the products of its four unsigned bytes with four weights.
static inline Lanes multiply(Lanes sum, Lanes bytes, const int8_t *weights) {
#ifdef __AVX512VNNI__
  int32_t four;
  std::memcpy(&four, weights, 4);
  return (Lanes)_mm512_dpbusd_epi32((__m512i)sum, (__m512i)bytes, _mm512_set1_epi32(four));
#else
  for (int i = 0; i < 4; i++) sum += (bytes >> 8 * i & 0xff) * uint32_t(int32_t(weights[i]));
  return sum;
#endif
}

// Writes the value from which each column of a product starts, which cancels the 128 in every activation.
extern "C" void find_starts(const int8_t *weights, uint32_t *starts, int width) {
  for (int column = 0; column < width; column++) {
    int32_t sum = 0;
#pragma omp simd reduction(+ : sum)
    for (int k = 0; k < width; k++) sum += weights[column * width + k];
    starts[column] = -128 * sum;
  }
}

// Takes one step for so many tiles of 32 rows, and adds to their sums.
extern "C" void step(const int8_t *weights, const uint32_t *starts, const Lanes *current, Lanes *next, uint32_t *sums,
                     int width, int tiles) {
  const int groups = width / 4;
#pragma omp parallel for reduction(+ : sums[:32 * tiles])
  for (int column = 0; column < width; column += COLUMNS) {
    const int8_t *w = weights + column * width;
    for (int tile = 0; tile < tiles; tile++) {
      const Lanes *x = current + tile * groups * HALVES;
      Lanes product[COLUMNS * HALVES];
#pragma GCC unroll 16
      for (int i = 0; i < COLUMNS * HALVES; i++) product[i] = Lanes{} + starts[column + i / HALVES];
      for (int64_t g = 0; g < groups; g++) {
        __builtin_prefetch(w + COLUMNS * (width + 4 * g));
#pragma GCC unroll 16
        for (int64_t i = 0; i < COLUMNS * HALVES; i++)
          product[i] = multiply(product[i], x[g * HALVES + i % HALVES], w + i / HALVES * width + 4 * g);
      }
      Lanes bytes[COLUMNS / 4 * HALVES] = {}, sum[HALVES] = {};
#pragma GCC unroll 16
      for (int i = 0; i < COLUMNS * HALVES; i++) {
        const int j = i / HALVES, half = i % HALVES;
        Lanes h = product[i];
        h = (h ^ h >> 16) * 0x85ebca6bu;
        h = (h ^ h >> 13) * 0xc2b2ae35u;
        h ^= h >> 16;
        sum[half] += h;
        bytes[j / 4 * HALVES + half] |= (h >> 24 ^ 0x80) << 8 * (j % 4);
      }
      std::memcpy(next + (tile * groups + column / 4) * HALVES, bytes, sizeof bytes);
      for (int half = 0; half < HALVES; half++) reinterpret_cast<Lanes *>(sums)[tile * HALVES + half] += sum[half];
    }
  }
}
