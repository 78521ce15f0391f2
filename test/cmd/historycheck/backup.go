package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/corvane/certkv/test/history"
)

// backupCommand implements history.BackupTool with the certkv command line.
type backupCommand struct {
	binaryPath, repository string
	admin                  history.Admin
}

// CreateBackup also prunes the older backups and verifies the new one.
func (c backupCommand) CreateBackup(ctx context.Context) (string, error) {
	backupID, err := c.runUntilSuccess(ctx, "backup", "create", c.repository, "--parts=1")
	if err != nil {
		return "", err
	}
	if _, err := c.runUntilSuccess(ctx, "backup", "resume", c.repository, backupID, "--requests-per-second=4000"); err != nil {
		return "", err
	}
	if _, err := c.runCommand(ctx, "backup", "prune", c.repository, "--keep=2"); err != nil {
		return "", err
	}
	_, err = c.runCommand(ctx, "backup", "verify", c.repository, backupID)
	return backupID, err
}

// RestoreTenant implements history.BackupTool.
func (c backupCommand) RestoreTenant(ctx context.Context, backupID, tenant, newTenant string) error {
	_, err := c.runUntilSuccess(ctx, "restore", c.repository, backupID, "--tenant", tenant, "--into", newTenant)
	return err
}

func (c backupCommand) runUntilSuccess(ctx context.Context, arguments ...string) (string, error) {
	for {
		output, err := c.runCommand(ctx, arguments...)
		if err == nil || ctx.Err() != nil {
			return output, err
		}
		fmt.Println("retrying after", err)
		time.Sleep(time.Second)
	}
}

func (c backupCommand) runCommand(ctx context.Context, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, c.binaryPath, arguments...)
	command.Env = append(os.Environ(), "CERTKV_ENDPOINTS="+strings.Join(c.admin.Endpoints, ","), "CERTKV_ADMIN_TOKEN="+c.admin.Token)
	output, err := command.Output()
	if exitError := new(exec.ExitError); errors.As(err, &exitError) {
		err = fmt.Errorf("%s: %w: %s", command, err, strings.TrimSpace(string(exitError.Stderr)))
	}
	return strings.TrimSpace(string(output)), err
}
