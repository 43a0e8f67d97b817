package cli

import (
	"context"
	"slices"

	"outstep/internal/cli/client"
	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/worker/model"
	"outstep/internal/world/settings"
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

// checkEmbeddedKeys refuses a model URL with a key in its host or path, unless the run has already saved that URL.
func (submission *submission) checkEmbeddedKeys(ctx context.Context, cluster *client.Client) error {
	addresses := submission.Spec.GetModel().GetUrls()
	if !slices.ContainsFunc(addresses, settings.HasEmbeddedKey) {
		return nil
	}
	saved, err := cluster.GetSpec(ctx, api.RunReference{ID: submission.runID})
	if err != nil && !client.HasCode(err, api.CodeNotFound) {
		return err
	}
	return checkNewURLs(addresses, saved.GetModel().GetUrls())
}

func checkNewURLs(addresses, savedAddresses []string) error {
	for index, address := range addresses {
		if settings.HasEmbeddedKey(address) && !slices.Contains(savedAddresses, address) {
			return newInputError("model.url: URL %d has a key in its host or path, which must stay on the workers: "+
				"write worker://NAME here, and list NAME=URL in each worker's OUTSTEP_MODEL_URL", index+1)
		}
	}
	return nil
}
