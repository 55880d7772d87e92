#include "transport/posix_directory.h"

#include <gtest/gtest.h>

#include "tests/transport/test_node.h"

namespace neurocut::transport {
namespace {

TEST(PosixDirectoryTest, WritesRenamesReadsAndRemoves) {
  const ScratchDirectory scratch;
  const auto directory = OpenPosixDirectory(scratch.path() / "a/b/").value();
  const auto file = directory->CreateFile("new").value();
  ASSERT_TRUE(file->Append(std::string(3 << 20, 'x').append("end")).ok());
  ASSERT_TRUE(file->Sync().ok());
  ASSERT_TRUE(directory->RenameFile("new", "data").ok());
  EXPECT_TRUE(directory->SyncFile("data").ok());
  EXPECT_TRUE(directory->Sync().ok());
  EXPECT_EQ(directory->ListFiles().value(), std::vector<std::string>{"data"});
  EXPECT_EQ(directory->ReadFile("data", 3 << 20, UINT64_MAX).value(), "end");
  EXPECT_EQ(directory->ReadFile("data", UINT64_MAX, 1).value(), "");
  EXPECT_TRUE(directory->RemoveFile("data").ok());
  EXPECT_TRUE(directory->RemoveFile("data").ok());
  EXPECT_TRUE(absl::IsNotFound(directory->GetFileSize("data").status()));
  EXPECT_TRUE(absl::IsInvalidArgument(directory->CreateFile("../data").status()));
}

TEST(PosixDirectoryTest, FileWithAStatErrorDoesNotCountAsAbsent) {
  const ScratchDirectory scratch;
  const auto directory = OpenPosixDirectory(scratch.path()).value();
  std::filesystem::create_symlink("absent", scratch.path() / "dangling");
  EXPECT_TRUE(directory->ListFiles().value().empty());
  std::filesystem::create_symlink("loop", scratch.path() / "loop");
  EXPECT_FALSE(directory->ListFiles().ok());
}

}  // namespace
}  // namespace neurocut::transport
