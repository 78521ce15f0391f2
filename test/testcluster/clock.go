package testcluster

import (
	"encoding/binary"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const clockFileSuffix = ".clock-offset"

// clockOffsetSource is appended to package time. It maps the file beside the node's credentials, so a write to
// that file steps the wall clock at once.
const clockOffsetSource = `
var wallOffsetSeconds = new(int64)

func MapWallOffset(memory []byte) { wallOffsetSeconds = (*int64)(unsafe.Pointer(&memory[0])) }

func readOffsetClock() (int64, int32, int64) {
	seconds, nanoseconds, monotonic := runtimeNow()
	return seconds + *wallOffsetSeconds, nanoseconds, monotonic
}
`

const clockMappingSource = `package main

import ("os"; "slices"; "syscall"; "time")

func init() {
	path := os.Args[slices.Index(os.Args, "--credentials")+1] + "` + clockFileSuffix + `"
	descriptor, _ := syscall.Open(path, syscall.O_RDONLY, 0)
	memory, err := syscall.Mmap(descriptor, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic("map " + path + ": " + err.Error())
	}
	time.MapWallOffset(memory)
}
`

// BuildClockBinary returns the path of a build that obeys SetClockOffset. Linux's time namespaces cannot
// offset the wall clock, and Go reads it without libc, so the build replaces the source of time.Now.
func BuildClockBinary(t *testing.T) string {
	goRoot, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(t, err)
	timePath := filepath.Join(strings.TrimSpace(string(goRoot)), "src/time/time.go")
	original, err := os.ReadFile(timePath)
	require.NoError(t, err)
	require.Contains(t, string(original), ":= runtimeNow()")
	patched := strings.NewReplacer(":= runtimeNow()", ":= readOffsetClock()", `_ "unsafe"`, `"unsafe"`).Replace(string(original))

	directory, moduleDirectory := t.TempDir(), FindModuleDirectory(t)
	writeFile := func(name, content string) string {
		path := filepath.Join(directory, name)
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		return path
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {
		timePath: writeFile("time.go", patched+clockOffsetSource),
		filepath.Join(moduleDirectory, "cmd/certkv/wall_offset.go"): writeFile("wall_offset.go", clockMappingSource),
	}})
	require.NoError(t, err)
	executable := filepath.Join(directory, "certkv")
	require.NoError(t, BuildBinary(moduleDirectory, executable, "-overlay", writeFile("overlay.json", string(overlay))))
	return executable
}

// EnableClockOffsets restarts every node with the result of BuildClockBinary.
func (c *Cluster) EnableClockOffsets(executable string) {
	c.launcher.Executable = executable
	c.SetClockOffset(0, c.ListNodes()...)
	c.KillNodes(c.ListNodes()...)
	c.StartNodes(c.ListNodes()...)
}

// SetClockOffset puts the nodes' wall clocks ahead of the machine's, in whole seconds, also across restarts.
// Their monotonic clocks are unchanged.
func (c *Cluster) SetClockOffset(offset time.Duration, names ...string) {
	c.reportEvent("set a clock offset of "+offset.String()+" on", names)
	for _, name := range names {
		file, err := os.OpenFile(c.GetNode(name).CredentialsFile+clockFileSuffix, os.O_WRONLY|os.O_CREATE, 0o600)
		require.NoError(c.t, err)
		require.NoError(c.t, binary.Write(file, binary.NativeEndian, int64(offset/time.Second)))
		require.NoError(c.t, file.Close())
	}
}
