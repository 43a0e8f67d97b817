# A Python step that returned a NumPy scalar paused the run

**Found.** A model tester of the Python package returned `numpy.int64` as `x`. The paid step ran five times.

**Cause.** The encoder of the standard library knows no NumPy type.

**Fix.** Such values are converted with `tolist`. NaN is still refused.

**Test.** `test_numpy_values_are_encoded_as_python_values`.
