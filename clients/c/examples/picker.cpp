// An example control process: a gripper whose model file holds two numbers, a gain and an offset. "2.0 1.0" is ideal.
#include <koru/runner.h>

#include <chrono>
#include <cmath>
#include <csignal>
#include <fstream>
#include <iostream>
#include <memory>
#include <random>
#include <thread>

namespace {

constexpr std::chrono::milliseconds PICK_DURATION{100};
constexpr double FORCE_TOLERANCE = 0.5;

volatile std::sig_atomic_t terminated = 0;

struct GripModel {
    double gain = 2.0;
    double offset = 1.0;

    double compute_force(double mass) const {
        return gain * mass + offset;
    }
};

void *load_model(const char *path, void *) {
    auto model = std::make_unique<GripModel>();
    bool valid = path == nullptr || std::ifstream(path) >> model->gain >> model->offset;
    return valid ? model.release() : nullptr;
}

void pick_item(koru_runner *runner, double mass) {
    // The gripper is empty between two picks, so this is a safe point.
    const auto *model = static_cast<GripModel *>(koru_select_model(runner));
    std::this_thread::sleep_for(PICK_DURATION);
    koru_report report{};
    report.interval_millis = PICK_DURATION.count();
    koru_value force_error{"grip_force_error_newtons", 0};
    if (model != nullptr) {
        force_error.value = std::abs(model->compute_force(mass) - GripModel().compute_force(mass));
        report.working = true;
        report.pick_attempt_count = 1;
        report.takeover_count = report.pick_failure_count = force_error.value > FORCE_TOLERANCE;
        report.values = &force_error;
        report.value_count = 1;
    }
    koru_send_report(runner, &report);
}

}  // namespace

int main(int argument_count, char **arguments) {
    if (argument_count != 2 && argument_count != 3) {
        std::cerr << "usage: picker CONTROL_SOCKET [COMPONENT]\n";
        return 2;
    }
    koru_callbacks callbacks{};
    callbacks.load_model = load_model;
    callbacks.unload_model = [](void *model, void *) { delete static_cast<GripModel *>(model); };
    callbacks.stop_robot = [](const char *reason, void *) { std::cout << "stopped: " << reason << std::endl; };
    const char *component = argument_count == 3 ? arguments[2] : "main";
    std::unique_ptr<koru_runner, decltype(&koru_close_runner)> runner(
        koru_create_component_runner(arguments[1], component, &callbacks), koru_close_runner);
    if (!runner) {
        std::cerr << "COMPONENT " << component << " is not a valid name\n";
        return 2;
    }
    for (int signal_number : {SIGINT, SIGTERM}) {
        std::signal(signal_number, [](int) { terminated = 1; });
    }
    std::mt19937 random{std::random_device()()};
    while (!terminated) {
        pick_item(runner.get(), std::uniform_real_distribution<>(0.1, 2.0)(random));
    }
}
