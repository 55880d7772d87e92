"""The operations of docs/model.md. A Python float is a float64.

Rounding a float64 sum, product, quotient or square root of float32 operands to float32 gives
the result of the float32 operation, because 53 >= 2 * 24 + 2.
"""

import ctypes
import functools
import math
import struct

FIXED_SCALE = 2.0**32
UINT64_MASK = 2**64 - 1
MAX_PARAMETER = 128.0
LN2_HIGH = float.fromhex("0x1.62e42feep-1")
LN2_LOW = float.fromhex("0x1.a39ef35793c76p-33")
FLOAT32 = struct.Struct("<f")


def round_to_float32(value):
    return FLOAT32.unpack(FLOAT32.pack(value))[0]


def get_float32_bits(value):
    return int.from_bytes(FLOAT32.pack(value), "little")


def convert_bits_to_float32(bits):
    return FLOAT32.unpack(bits.to_bytes(4, "little"))[0]


def convert_to_fixed(value):
    return round(value * FIXED_SCALE)


def convert_to_float32(fixed):
    assert abs(fixed) < 2**53, f"fixed={fixed} would be rounded twice"
    return round_to_float32(fixed / FIXED_SCALE)


def clamp_magnitude(value, limit):
    return -limit if value < -limit else min(value, limit)


def compute_exponential(argument):
    argument = clamp_magnitude(argument, 700.0)
    exponent = round(argument * (1 / (LN2_HIGH + LN2_LOW)))
    remainder = (argument - exponent * LN2_HIGH) - exponent * LN2_LOW
    series = 1.0
    for degree in range(13, 0, -1):
        series = 1 + series * (remainder * (1 / degree))
    return math.ldexp(series, exponent)


def compute_sigmoid(logit):
    return round_to_float32(1 / (1 + compute_exponential(-logit)))


def apply_clipped_sgd(value, fixed_gradient, rate, clip):
    if fixed_gradient == 0:
        return value
    change = clamp_magnitude(round_to_float32(rate * convert_to_float32(fixed_gradient)), clip)
    return clamp_magnitude(round_to_float32(value - change), MAX_PARAMETER)


def add_square(square_sum, gradient, decay):
    decayed_sum = round_to_float32(square_sum * round_to_float32(1 - decay))
    return round_to_float32(min(decayed_sum + round_to_float32(gradient * gradient), 1e30))


def apply_packed_adagrad(weight, fixed_gradient, rate, decay):
    if fixed_gradient == 0 or rate == 0:
        return weight
    bits, min_bits = get_float32_bits(weight), get_float32_bits(0.125)
    gradient = convert_to_float32(fixed_gradient)
    square_sum = convert_bits_to_float32(min_bits + (bits % 256 << 20))
    square_sum = max(add_square(square_sum, gradient, decay), 0.125)
    divisor = round_to_float32(math.sqrt(square_sum))
    change = round_to_float32(round_to_float32(rate * gradient) / divisor)
    value = clamp_magnitude(round_to_float32(convert_bits_to_float32(bits & ~255) - change), 127.0)
    dither = ((fixed_gradient + bits) * 0x9E3779B97F4A7C15 & UINT64_MASK) >> 44
    packed_sum = min((get_float32_bits(square_sum) - min_bits + dither) >> 20, 255)
    return convert_bits_to_float32((get_float32_bits(value) + 128) & ~255 | packed_sum)


def convert_to_row_count(sample_weights):
    return sum(map(convert_to_fixed, sample_weights)) / FIXED_SCALE


def update_base_rate(bias, old_row_count, fixed_gradient, row_count):
    """Returns the new output bias and the new row count."""
    rate = compute_sigmoid(bias)
    if old_row_count * (variance := rate * (1 - rate)) > 10_000:
        old_row_count = 10_000 / variance
    new_row_count = old_row_count + row_count
    rate -= fixed_gradient / FIXED_SCALE / (new_row_count + 1)
    logit = 0.0
    for exponent in range(3, -29, -1):
        logit += math.ldexp(1 if rate * (1 + compute_exponential(-logit)) > 1 else -1, exponent)
    return round_to_float32(logit), round_to_float32(new_row_count)


def apply_adagrad(value, square_sum, fixed_gradient, rate, decay):
    """Returns the new value and the new square sum."""
    if fixed_gradient == 0:
        return value, square_sum
    gradient = convert_to_float32(fixed_gradient)
    square_sum = add_square(square_sum, gradient, decay)
    divisor = round_to_float32(math.sqrt(round_to_float32(square_sum + 1)))
    change = round_to_float32(round_to_float32(rate * gradient) / divisor)
    return clamp_magnitude(round_to_float32(value - change), MAX_PARAMETER), square_sum


def compute_row_weights(input_masses, inputs_per_row):
    """Returns the lower and upper weight of rows whose input magnitudes have these fixed sums."""
    one = convert_to_fixed(1.0)
    shares = [min(mass // inputs_per_row, one) for mass in input_masses]
    lower = sum(share for share in shares if 2 * share >= one)
    return lower / one, sum(min(2 * share, one) for share in shares) / one


def regulate_threshold(threshold, active_count, row_count, row_weights, target_active, is_relative):
    def compute_excess(weight):
        return clamp_magnitude(active_count / weight / target_active - 1, 1.0) if weight else 0.0

    max_change = min(max(0.2 * threshold, 2**-16), 0.1) if is_relative else 0.1
    lower, upper = row_weights
    if compute_excess(upper) > 0:
        threshold += max_change * min(1.0, row_count / 2000) * compute_excess(upper)
    elif compute_excess(lower) < 0:
        threshold += max_change * min(1.0, lower / 2000) * compute_excess(lower)
    return round_to_float32(min(max(threshold, 0.0), MAX_PARAMETER))


def mix_bits(value):
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & UINT64_MASK
    value = (value ^ value >> 27) * 0x94D049BB133111EB & UINT64_MASK
    return value ^ value >> 31


def hash_parameter(key, value):
    return mix_bits(mix_bits(key[0] << 32 | key[1]) + get_float32_bits(value) & UINT64_MASK)


@functools.cache
def load_xxh3():
    function = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    function.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
    function.restype = ctypes.c_uint64
    return function


def hash_bytes(data, seed=0):
    return load_xxh3()(data, len(data), seed)
