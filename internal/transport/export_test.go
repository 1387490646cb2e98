package transport

// RequireNoError is requireNoError for the external test package.
var RequireNoError = requireNoError
