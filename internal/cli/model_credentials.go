package cli

import (
	"outstep/internal/pb"
	"outstep/internal/worker/model"
)

// passModelCredentials moves the credentials in the URLs of spec to the environment,
// which local workers inherit, and fails if those workers would refuse to call the model.
func passModelCredentials(spec *pb.RunSpec, allowPlaintext bool) error {
	if len(spec.GetModel().GetUrls()) == 0 {
		return nil // a stub that has not been started
	}
	err := model.MoveCredentialsToEnvironment(spec.GetModel())
	if err == nil {
		_, err = model.NewCaller(spec, model.Options{AllowPlaintext: allowPlaintext})
	}
	if err != nil {
		return inputError{err}
	}
	return nil
}
