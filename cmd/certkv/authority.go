package main

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/corvane/certkv/internal/cli/deployment"
	"github.com/corvane/certkv/internal/cluster/credentials"
)

const (
	defaultSecretsDirectory = "secrets"
	authorityUsage          = "directory that certkv init created; needed while the root group has no leader or an unconfirmed history " +
		"(default: the local cluster's, or " + defaultSecretsDirectory + ")"
)

func loadAuthority(call *adminCall, directory string) (*credentials.Authority, error) {
	files := deployment.Directory(cmp.Or(directory, call.target.GetLocalDirectory(), defaultSecretsDirectory))
	return credentials.LoadAuthority(files.GetAuthorityPath())
}

// newRecoveryCommand returns an admin command that signs with the authority in --dir if the cluster asks for it.
func newRecoveryCommand(use, summary string, arguments cobra.PositionalArgs, run func(*adminCall) error) *cobra.Command {
	var directory string
	command := newAdminCommand(use, summary, arguments, func(call *adminCall) error {
		call.client = call.client.WithSigner(func(method, path string, body []byte) ([]byte, error) {
			authority, err := loadAuthority(call, directory)
			if err != nil {
				return nil, err
			}
			return authority.SignAdminRequest(credentials.AdminRequest{Token: call.config.Token, Method: method, Path: path, Body: body})
		})
		return run(call)
	})
	command.Flags().StringVar(&directory, "dir", "", authorityUsage)
	return command
}
