#pragma once

#include <isa-l/erasure_code.h>

#include <cstdint>
#include <span>
#include <vector>

#include "base/status.h"

namespace flockfork::fan_out {

// A systematic Reed-Solomon code with a Cauchy matrix: any `data_count` rows of a block give its
// data rows. Rows from `data_count` on are parity.
class ParityCode {
 public:
  static constexpr size_t kMaxRowCount = 255;

  struct Row {
    size_t index;
    uint8_t* bytes;
  };

  ParityCode(size_t data_count, size_t row_bytes)
      : data_count_(data_count), row_bytes_(row_bytes), matrix_(kMaxRowCount * data_count) {
    FF_CHECK(data_count < kMaxRowCount);
    gf_gen_cauchy1_matrix(matrix_.data(), kMaxRowCount, static_cast<int>(data_count));
  }

  // `data` has all data rows.
  void EncodeRow(std::span<const Row> data, Row parity) const {
    std::vector<uint8_t> coefficients;
    for (const Row& row : data) coefficients.push_back(GetCoefficient(parity.index, row.index));
    MultiplyRows(coefficients, data, {&parity, 1});
  }

  // Computes the `missing` data rows from the other data rows and from as many `parity` rows. Only
  // a matrix of the size of the loss is inverted.
  void DecodeRows(std::span<const Row> data, std::span<const Row> parity,
                  std::span<const Row> missing) const {
    const size_t count = missing.size();
    std::vector<uint8_t> submatrix;
    for (const Row& row : parity) {
      for (const Row& column : missing)
        submatrix.push_back(GetCoefficient(row.index, column.index));
    }
    std::vector<uint8_t> inverse(count * count);
    FF_CHECK(gf_invert_matrix(submatrix.data(), inverse.data(), static_cast<int>(count)) == 0);
    std::vector<uint8_t> coefficients;
    for (size_t output = 0; output < count; ++output) {
      const auto weights = std::span(inverse).subspan(output * count, count);
      for (const Row& row : data) {
        uint8_t& sum = coefficients.emplace_back();
        for (size_t index = 0; index < count; ++index) {
          sum ^= gf_mul(weights[index], GetCoefficient(parity[index].index, row.index));
        }
      }
      coefficients.insert(coefficients.end(), weights.begin(), weights.end());
    }
    std::vector<Row> inputs(data.begin(), data.end());
    inputs.insert(inputs.end(), parity.begin(), parity.end());
    MultiplyRows(coefficients, inputs, missing);
  }

 private:
  uint8_t GetCoefficient(size_t row, size_t column) const {
    return matrix_[row * data_count_ + column];
  }

  void MultiplyRows(std::vector<uint8_t>& coefficients, std::span<const Row> inputs,
                    std::span<const Row> outputs) const {
    std::vector<uint8_t*> pointers;
    for (const auto rows : {inputs, outputs}) {
      for (const Row& row : rows) pointers.push_back(row.bytes);
    }
    const auto input_count = static_cast<int>(inputs.size());
    const auto output_count = static_cast<int>(outputs.size());
    std::vector<uint8_t> tables(32 * coefficients.size());
    ec_init_tables(input_count, output_count, coefficients.data(), tables.data());
    ec_encode_data(static_cast<int>(row_bytes_), input_count, output_count, tables.data(),
                   pointers.data(), &pointers[input_count]);
  }

  size_t data_count_;
  size_t row_bytes_;
  std::vector<uint8_t> matrix_;
};

}  // namespace flockfork::fan_out
