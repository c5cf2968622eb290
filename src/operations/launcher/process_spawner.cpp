#include "operations/launcher/process_spawner.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <csignal>
#include <future>

namespace nimbara {
namespace {

// Everything that the child needs, prepared so that it only makes system calls.
struct ChildSetup {
  const char* executable = nullptr;
  std::vector<char*> arguments;
  std::vector<char*> environment;
  cpu_set_t cpus{};
  const char* log_file = nullptr;
  pid_t parent_pid = 0;
};

std::vector<std::string> make_environment(const std::map<std::string, std::string>& additions) {
  std::vector<std::string> entries;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string text = *entry;
    if (!additions.contains(text.substr(0, text.find('=')))) entries.push_back(text);
  }
  for (const auto& [name, value] : additions) entries.emplace_back(name).append("=").append(value);
  return entries;
}

std::vector<char*> make_pointer_array(const std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(),
                         [](const std::string& text) { return const_cast<char*>(text.c_str()); });
  return pointers;
}

bool redirect_descriptor(int descriptor, const char* path, int flags) {
  const int opened_descriptor = ::open(path, flags, 0644);
  return opened_descriptor >= 0 && ::dup2(opened_descriptor, descriptor) >= 0;
}

bool reset_signals() {
  const struct sigaction default_action {};
  for (int number = 1; number < NSIG; ++number) ::sigaction(number, &default_action, nullptr);
  const sigset_t no_signals{};
  return ::sigprocmask(SIG_SETMASK, &no_signals, nullptr) == 0;
}

// Writes errno to `error_descriptor` on a failure. A successful execve closes that descriptor.
[[noreturn]] void execute_child(const ChildSetup& setup, int error_descriptor) {
  constexpr int last_kept_descriptor = STDERR_FILENO + 1;
  if (::setpgid(0, 0) == 0 && ::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 &&
      ::getppid() == setup.parent_pid &&
      (CPU_COUNT(&setup.cpus) == 0 ||
       ::sched_setaffinity(0, sizeof setup.cpus, &setup.cpus) == 0) &&
      redirect_descriptor(STDIN_FILENO, "/dev/null", O_RDONLY) &&
      redirect_descriptor(STDOUT_FILENO, setup.log_file, O_WRONLY | O_CREAT | O_APPEND) &&
      ::dup2(STDOUT_FILENO, STDERR_FILENO) >= 0 && reset_signals() &&
      (error_descriptor == last_kept_descriptor ||
       ::dup3(error_descriptor, last_kept_descriptor, O_CLOEXEC) >= 0)) {
    error_descriptor = last_kept_descriptor;
    ::closefrom(last_kept_descriptor + 1);
    ::execve(setup.executable, setup.arguments.data(), setup.environment.data());
  }
  const int error = errno;
  std::ignore = ::write(error_descriptor, &error, sizeof error);
  ::_exit(127);
}

// posix_spawn can't set the parent-death signal, and fork would stall a large parent while it
// copies the page tables. Signals are blocked, so that no handler runs in the shared memory.
pid_t fork_child(const ChildSetup& setup, int error_descriptor) {
  sigset_t all_signals;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, nullptr);
  // NOLINTNEXTLINE(bugprone-unsafe-functions,clang-analyzer-security.insecureAPI.vfork)
  const pid_t pid = ::vfork();
  if (pid == 0) execute_child(setup, error_descriptor);  // NOLINT(clang-analyzer-unix.Vfork)
  return pid;
}

// Returns once the child has executed its program. The error travels through a pipe, because
// ThreadSanitizer and Valgrind implement vfork as fork, which shares no memory and does not wait.
pid_t start_child(const ChildSetup& setup) {
  const std::string operation = std::string("cannot start ") + setup.arguments.front();
  std::array<int, 2> error_pipe{};
  if (::pipe2(error_pipe.data(), O_CLOEXEC) != 0) {
    throw std::system_error(errno, std::generic_category(), operation);
  }
  const pid_t pid = fork_child(setup, error_pipe[1]);
  int error = pid < 0 ? errno : 0;
  ::close(error_pipe[1]);
  std::ignore = ::read(error_pipe[0], &error, sizeof error);
  ::close(error_pipe[0]);
  if (error == 0) return pid;
  if (pid > 0) ::waitpid(pid, nullptr, 0);
  throw std::system_error(error, std::generic_category(), operation);
}

}  // namespace

struct ProcessSpawner::Thread {
  boost::asio::thread_pool pool{1};
};

ProcessSpawner::ProcessSpawner() : thread_(std::make_unique<Thread>()) {}

ProcessSpawner::~ProcessSpawner() = default;

pid_t ProcessSpawner::spawn_process(const SpawnRequest& request) {
  std::filesystem::create_directories(request.log_file.parent_path());
  const std::vector<std::string> environment = make_environment(request.environment);
  // A process is named after the path of execve, so the link serves only for a replaced file.
  constexpr const char* own_program = "/proc/self/exe";
  std::error_code ignored_error;
  const bool is_replaced =
      request.is_own_program &&
      !std::filesystem::equivalent(request.arguments.front(), own_program, ignored_error);
  ChildSetup setup{.executable = is_replaced ? own_program : request.arguments.front().c_str(),
                   .arguments = make_pointer_array(request.arguments),
                   .environment = make_pointer_array(environment),
                   .log_file = request.log_file.c_str(),
                   .parent_pid = ::getpid()};
  for (const int cpu : request.cpus) CPU_SET(cpu, &setup.cpus);

  // The pool's thread would free an exception in the future, which ThreadSanitizer reports as a
  // race because it can't see the exception's reference count.
  std::exception_ptr error;
  std::packaged_task<pid_t()> task([&] {
    try {
      return start_child(setup);
    } catch (...) {
      error = std::current_exception();
      return pid_t{};
    }
  });
  std::future<pid_t> result = task.get_future();
  boost::asio::post(thread_->pool, [task = std::move(task)]() mutable { task(); });
  const pid_t pid = result.get();
  if (error) std::rethrow_exception(error);
  return pid;
}

}  // namespace nimbara
